# The history of 20,000 detectors

A site of 20,000 detectors with three quantities never started: its history needed 15.7 GB in one process, and screening it outlasted the watchdog. Each post screened every detector, and rewrote a
chunk of up to 7.7 MB in the store. **All times here are from a 32-core machine at a load average of 20 to 50**, on which the same code took up to 1.5 times as long from run to run.

## Blocks

`History` stayed as it was, and is now one block. `SiteHistory` routes readings to the blocks. So a small site runs the same rules as before, and a large site's shifts are found per block.
The alternative was to keep one level per site, and to rescreen only columns. Every rule reads the level, however, so one late reading would still have reached every detector.

## The size of a reading

| Bytes per detector and minute | Before | Now |
|---|---|---|
| Flow; its 5-minute mean | 4; 4 | 2; 2 |
| Speed and occupancy; their means | 4; 4 | 4; 4 |
| Causes; hourly means | 2; 0.8 | 2; 0.8 |
| All; those that the model reads | 18.8; 8.8 | 14.8; 6.8 |

A mean of up to 5 whole counts is a multiple of 1/60, so it fits 16 bits exactly. A ring checks that at each write, and becomes float32 at the first value that does not fit. No result changes.
float16 for the means was rejected: it would have changed every forecast a little, and the rule that measures a feed's resolution.

The model's 6.8 bytes are 5.5 GB at 20,000 detectors, if training touches every page between two saves of a block. That leaves too little of 6 GB for the model. Going lower needs either
lossy speeds and occupancies, or training origins on the 5-minute grid, so that four of five means need not be stored.

## The files

| Option | Why not |
|---|---|
| A shared mapping | Each minute dirties a page of 9 rings in 157 blocks: 8 GB a day or more, by arithmetic. After a power loss, any mix of pages is possible. |
| A file per block and day | NumPy needs one contiguous ring, and Python cannot map files at fixed addresses. |
| One file for the rings, and one that is replaced for the rest | The rest is 8 MB of summaries and checkpoints per block, so a correction each minute would write 11 GB a day. |

So the mapping is private, and a save compares the rings with the file, and writes the pages that differ. The other arrays are found by their checksums. A save after a correction writes 1 MB, in 55 ms of CPU. Nothing
is flushed: a start verifies every checksum, and rebuilds a block that fails. The key of a file includes a digest of the source of `history` and `schema`, so there is no format to migrate.

A file records a digest of each chunk of the store that it has, and not the store's version, which a restore or a new store can repeat with other readings. A start compares the block with the chunks whose digests differ. The
same comparison finds the blocks that have lost a reading by an undo or a deletion. Those are rebuilt, since screening cannot move its window backward.

py-lmdb touches every page of a value that it returns, so the digests cannot come from the chunks' own checksums. They are in the values of the `v` records.

## Starts

| Without the model | CPU s | Wall s on 4 processes |
|---|---|---|
| First start, 20,000 detectors; the first block built before the processes, 12 passes over the store | 596 | 172 |
| Restart, 2,000 detectors | 0.7 | 0.6 to 0.9 |

One block takes 2.35 s, or 400 ns per detector and minute. Its profile is flat: no function has over 7%, and batches of 32,000 to 262,000 readings cost the same. Skipping the search for a smaller unit while all counts
are whole removed the only peak, of 10%. The first row predates that, and larger batches of blocks.

Three mistakes:

- The first version waited at a start for one block, in `sleep`. To the watchdog, a worker that neither runs nor publishes is hung, so it killed it every 3 s. A large site now starts with no block.
- A restart soon after an import screened each changed block before it served: over 66 CPU seconds, of the watchdog's 120. A large site now serves those blocks first, and screens their old changes afterwards.
- The export of the screening file reads every page, which left 10 GB resident. Each block is now mapped anew after its export.

A block is rebuilt from the store, whose chunks have all detectors. So a rebuild costs one pass over 10 GB. Adding a detector waited for that, and for the screening of an unrelated import: 25 to 41 s at
2,000 detectors. A large site's new block now copies its columns from the former blocks. If it has a new detector, it is still rebuilt in the background, since only a pass shows whether the store has older readings of it.

## The store

A post to one of the two newest chunks, if that has 32 KB or more, is stored as a record of its own, an appendix. Readers merge them, and every other write replaces them, so the state machine's rules are unchanged.
Chunks per group of detectors would also make corrections cheap. They would change backups, restores, salvage and undo, and need a migration of every store.

| A post of 13 of 2,000 detectors | Passed to `write` | `write_bytes` |
|---|---|---|
| As an appendix | 36 KB | 970 KB |
| Replaced values are also dropped from the page cache | 41 KB | 55 KB |

The surprise was the one of [the step log](step-log.md): Linux caches a large write in large folios, and counts a whole folio when LMDB reuses one of its pages. The history files are written in pieces of 64 KB for the same reason.
At 100 posts a minute, 55 KB are 7.9 GB a day, nearly all of it LMDB's own pages. A correction of an older chunk still rewrites it and its layers: 1.6 MB at 2,000 detectors, and so 16 MB at 20,000.

At first only posts of new cells were appended. That made overload collapse at 20,000 detectors: after one timeout a feed sent its rows again with the next minute's, each such post rewrote 6 to 16 MB in 0.3 CPU seconds,
and more posts timed out. Dropping the equal cells would have changed the rules, since a repetition gets a new stamp. Instead the unchanged rules now run on just the cells that a post covers, and their new layers are appended.

| 400 posts of 133 of 13,300 detectors, in the second half of a chunk | CPU per post, ms | GB a day at 100 posts a minute |
|---|---|---|
| A new minute | 4.8 | 4.6 |
| With the previous minute again | 14.8 | 8.6 |
| With other values for the previous minute | 21.7 | 15.9 |

All tests of the store, its backups and its endpoint were also run with every chunk appended to. One failed, because an appendix skipped the renaming of aliases; such a post now rewrites the chunk.

Opening a store prefetched its last 1,350 large values, which is 10 GB here. It now prefetches 64 MB, and a large chunk is prefetched when it is read.

## The archive

A large site's forecast changes with each post, and was written every 10 s. It is now written once per origin from 6,000 detectors on, with compressed values, and its baselines are computed off the step thread.
With random forecasts for 20,000 detectors, that takes 0.03 cores and 2.8 GB a day. The scores stay exact; scoring a sample of the detectors was not needed.

## The result

`python -m benchmarks.large_history DIRECTORY --detectors N --minutes 8`, without the model, in one run each. Each minute has 100 posts and the correction of a 20-day-old reading.

| Detectors | 200 | 2,000 |
|---|---|---|
| First start: CPU s; wall s | 5.3; 5.5 | 45.5; 12.2 |
| Restart, CPU s | 0.2 | 0.9 |
| The feed: cores; GB written a day | 0.043; 6.4 | 0.078; 10.8 |
| From a stored post to the history, ms: mean; longest | 5.6; 79 | 22; 46 |
| Resident after reading the whole window, MB | 108 | 638 |

A first start of 20,000 detectors therefore needs about 450 CPU seconds on this machine, which 4 cores cannot give in 90 s. The whole site took 144 to 185 s at a load average near 60, and then had 5.9 to 7.3 GB.

What is left, in order of value:

- The first start needs cheaper screening, or a first forecast from the last few days.
- A post to an old chunk rewrites it. One a minute writes about 23 GB a day at 20,000 detectors. [The review](bugs/history-review.md) removed that for corrections of neighboring times.
- A deletion, and the background rebuild for a new detector, read the whole window from the store.
- A backup of 2,000 detectors takes 33 s. Deflate runs at 51 MB/s on one core, which explains about two thirds of that. `site doctor` and a day's export take 3 to 4 s, and the dashboard's queries under 0.8 s.
- Adding a detector 20 s after a new link, and 40 s after an import, took 26 s at 2,000 detectors, before and after blocks took their predecessors' columns. The cause was not found.
- The screening file has 0.96 GB at 20,000 detectors, most of it summaries, and is written whole once a day.

## A small site

| 50 detectors, 28 days of flows; three alternating runs | Before | Now |
|---|---|---|
| Resident memory that the history adds, MB | 26 to 27 | 20, of which 10 are mapped |
| CPU to store a post, ms | 0.70 to 0.91 | 0.79 to 1.05 |
| CPU to screen it, ms | 1.5 to 1.7 | 1.5 to 1.9 |
| First start, CPU s | 0.5 | 0.6 |
