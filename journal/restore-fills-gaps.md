# A restore fills gaps

This replaces the restore of [write-stamps.md](write-stamps.md), and `--overwrite` of [restore-consent.md](restore-consent.md).

## Problem

Release 0.6.0 merged the layers of a store and a backup, and let the later wall time win. A store that was corrected after its backup and an
old copy whose backup has the correction can have the same records if a clock was wrong (ST41), so that order was a guess. It needed sessions,
a shift of stamps, a fork for format 2 and a bit for the origin of each value (ST46). Parts from both sides made sums that neither had (SK5, ST55).

## Decision

The restore compares readings, chunk by chunk. It writes the gaps with ordinary import operations that may not overwrite, so replicas, concurrent
posts, undo and a repetition need nothing of their own. A second pass reports what still differs.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Is a reading that the store has deleted a difference? | Yes, in a file of its own | Exit status 0: an old copy may hold a deletion that the backup has undone, and a script would miss the loss. One file for both kinds: accepting corrections would also revive deleted readings. |
| How is an undo recognized? | By the id of the change that the other side has undone | By any undone layer in the cell: after a wrong import into a recreated store is undone, its gaps would never be filled. |
| Do undo history and keys move into a store with readings? | No | They only make sense in an order of the two histories. The cost is in the limits of docs/backups.md. |
| Parts | Only for a reading that the store lacks, and only if no part differs | Adding every missing part: a stored correction of one part would form a sum that neither side had. |
| Exit status of `--dry-run` | 0 | 1: scripts use it to verify a backup of a site that has been corrected since. |
| Period and occupancy unit in the CSV | Always stated | Only where needed, as in an export: the rows are sparse, and an operator removes some. |
| Where the backup wins | Chunks for which the salvage has only an older copy | Every reported span: a chunk whose undo history alone is corrupt has intact, current values. |

## What the property test found

tests/storage/test_restore_model.py restores one random history into another, with clocks that are 400 days wrong, and runs the printed commands.

- A `site delete` span covered a gap that the printed import then filled, so running both lost that reading. A span now ends at a reading of either side.
- A concurrent post made an operation skip a reading, and a second post made its flow equal again. The speed stayed missing, with exit status 0.
  The second pass now reports any remaining gap.
- Wrong guess: that a newer backup would list what an older one had filled and it had undone. The fill has an id of its own, so it does not. That is a limit.

## Cost

CPU seconds of `python benchmarks/stored_readings.py --detectors 50 --days 90`, one run each on a busy machine: a copy 2.1, filling every reading 10.8,
and reporting every reading 22.4. A restore that finds nothing to do took 7.9, and 4.0 once chunks with equal layers were skipped. The first
attempt at that compared the chunks' versions too, which an undo changes, and so skipped nothing in this benchmark.
