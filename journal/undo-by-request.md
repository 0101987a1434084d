# Undo by request, and keys that only deduplicate

## Problem

The store guessed what a sender meant, in three ways. Each guess had two cases with the same input.

| Guess | What went wrong |
|---|---|
| Overwriting posts that are close in time are one change. | The undo of a wrong post also reverted the next correction. After 111, 22 and 111, no undo brought 22 back (NW1). |
| A post that only repeats a change's values joins that change. | A post that also revised something, or was interrupted, defeated the undo (SF7, SH2). Joining it anyway lost corrected files (SF1). |
| A retry adds its missing rows at the time of its first attempt. | The store would have needed every earlier state: replaced parts (ST53), and deleted spans without rows (SR2). |

The runs existed for speed. Every change was a layer in its chunk's record, and every write merged and rewrote all layers: 171 ms at 200 layers.

## Design

- An overwriting post keeps its layers in a record of its own per chunk, a **revision**. The chunk's record has only their merge, so a write
  reads no revision. An undo reads all revisions of the chunk and merges them again.
- A change holds only the cells that differ from the stored ones. Unchanged cells are ordinary later writes.
- Those would replace, in the layer that cannot be undone, the very value that a change had covered. So such a value is first copied to a revision
  without a change. That happens once per covered cell, and for imports too.
- A value is **repeated** if it stays although its change is undone. `repetitions.py` compares the readings as of the change's stamp, with and
  without it. The operator decides. `--repeated undo` is an ordinary new change, so nothing is removed from any later write.
- The id of a revision's change is its stamp, so the newest 50 and those past 90 days are found without a scan.
- A request's record has a digest of its accepted rows and the number of applied operations.
- `superseded` compares stamps and no values. For a write token, `overwritten` and `pending_intervals` count only whether a reading exists.

## Options that were not built

| Option | Why not |
|---|---|
| One layer per post in the chunk's record | A feed of 100 posts a minute has 3,200 layers per chunk, and each write pays for all. |
| A change holds every cell of its post | A daily file that is sent each minute with one revised value would take about 600 MB a day at 50 detectors (computed). |
| Log every post that touches a changed cell | The same growth, for a file that is only repeated. |
| Store a repetition as a mark that does not count as a write | It must count: against a redo, against a delayed large post, and as a part that is sent again. |
| Move repeated cells into the undone change | With 111, 22, 111 it would take cells from other requests. |
| Omit `overwritten` for a write token, or send 0 | The client of 0.6.0 fails on a missing field after the post is stored, and 0 is false. A dry run already counted existing readings. |
| Let operator tokens post, to give them exact counts | It would widen what a token in a browser can do. A token that is listed under both scopes gets them. |
| A digest of the body in place of the accepted rows | A row that has become valid would be reported as accepted, and not be stored (ST7). |

## Costs

CPU time of one post with three quantities, and the file's size after 720 posts. One run each on a loaded machine, with the store in memory.

| Feed | 0.6.0 | Now |
|---|---|---|
| 50 detectors, new rows only | 0.36 ms, 0.6 MB | 0.29 ms, 0.6 MB |
| 15 rows, 14 of them repeated | 1.8 ms, 0.6 MB | 2.4 ms, 0.6 MB |
| 2 rows, 1 revised | 2.2 ms, 0.6 MB | 2.9 ms, 2.4 MB |
| 15 rows, 14 revised | 2.8 ms, 0.7 MB | 3.8 ms, 10.2 MB |
| 20,000 detectors in 100 posts a minute, 2 rows, 1 revised; 200 posts | 38 ms, 8.6 MB | 37 ms, 10.3 MB |

0.6.0 is smaller because it discarded the values that a run replaced itself. docs/stored-readings.md has the figures for 90 days.

`merge_newest` used to align every layer to the axes of the whole chunk. It now scatters each layer's own cells, since an undo may merge thousands.

## Checks

The model in tests/storage/store_model.py was rewritten. It found two faults in the first version, both in what is kept for `--repeated undo`:

- A covered whole value needs the parts as of its stamp, which a merge discarded with it (dense seed 1).
- After a clock was ahead, a newer change can become final before an older one, and replaced what that one had covered (6 of 1,000 scenarios).

Reading a failed scenario showed a third: the copy of those parts included earlier copies, so it grew with each finalization. It is now merged first.

Seeds 0 to 699, sparse and dense, had one mismatch (dense 520). An imported part counted as posted, because an older post had the same value, so an
import without `--overwrite` refused to replace it. No value was lost. Which values are neighbors in a merge depends on the order of finalization, so
"posted, unless another value came between" cannot be kept exactly. The distinction is gone: such an import replaces no valid part of any origin.

The search for repeated values first took 19 s for 1,700 posts of 20,000 detectors, since it aligned each post to the whole chunk. It now merges them first,
and ends at once if nothing was written later.

## Limits

- A post without a key that is delayed behind a correction replaces it (ST30). It is a change, so the correction can be brought back.
- The rest of an interrupted large post still has the stamp of its first operation, or it would overwrite corrections. So for such a post
  a deleted span without rows does not stop it, and its whole values are compared with the parts that are still known.
- Format 2 does not say which post sent a pending part (SE2). Keeping it would sum an undone part later, which is a wrong value, whereas a redo brings a removed one back.
- 409 tells whoever knows a key whether its rows were guessed, and the status has the count of overwritten readings, for a read token.
- Entries of a former undo or restore that a replica had not applied before the upgrade: see [unapplied entries](unapplied-entries.md).
- With the maximum size lowered to 2 MiB, a full store lost no confirmed post, alone or with three replicas. Nothing warned beforehand, so
  `reading_store_nearly_full` was added. A larger map would make the disk the limit, but several such maps exceed a 39-bit address space.
