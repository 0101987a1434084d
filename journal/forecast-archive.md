# The forecast archive and the gain report

## Problem

Release 0.3.0 kept 180 origins in memory. A restart lost them and the running errors, nobody could ask
what was forecast yesterday, and a member could not tell what its neighbors were worth. The running
errors were also computed on the event loop, inside a status request.

## Storage

Only SQLite was built. The other two were rejected on paper.

| Option | Judgement |
|---|---|
| The LMDB wrapper of the other stores | Every commit is synced, which competes with 800 checkpoints a second on a machine with 400 sites. Its file never shrinks, and a reader can hold the GIL on a stalled disk (lmdb-review.md). |
| One append-only file per day | Least overhead, but framing, torn tails, replacement of an origin and an index would all be our code. |
| SQLite in WAL mode, `synchronous = NORMAL` | Chosen. Range queries, deletion, a file that shrinks and readers in other processes come with it, and it releases the GIL. |

Values are integers at the served precision, 2 bytes each below 655.35, so the archive returns exactly what
a client saw. float16 has the same size but turns 21.4 into 21.41; float32 doubles it. SQLite has no
checksums, so each record has one.

The three other predictors are kept for the last 180 origins, and beyond that only for one origin in 5
minutes: labels are 5-minute means, so those origins cover every reading once.

Retention counts from the older of the origin and the newest reading. Counting from the origin alone
would empty the archive during one minute with a clock that is 40 days ahead.

## Scoring

A month of minutes at 2,000 detectors is 260 million values per predictor, and readings leave memory after
28 days, so the report cannot be computed on request. Hourly totals are stored instead. Readings change
later (backlogs, corrections, undo, screening, planned closures), and tracking each cause would couple the
archive to all of them. So every 5 minutes the last day and one older day are simply scored again.

The first version scored against the model's inputs, from which a closure disappears when it ends. That
dropped the hardest forecasts from the report, so it now reads `History.read_actuals`.

| Change, by itself | Before | After |
|---|---|---|
| Errors in float32 with detectors as the last axis: writer CPU per minute at 2,000 (50) detectors | 126 (6.8) ms | 30 (4.0) ms |
| A scan sleeps 50 us after each 500 us: forecast p99 beside a continuous download, at 50 (2,000) detectors | 14.6 (21.0) ms | 6.6 (13.5) ms |

One run each, on a machine with a load average near 38, where the p99 without a download was 4-9 ms. The
pause makes a day's query at 50 detectors slower (64 to 111 ms). SQLite releases the GIL for every row,
which did not help by itself; the likely cause is that the scan retakes it before the event loop wakes.

## The interval

`evaluate` bootstraps days, and a day's report has one. The report uses batch means with Student's t.
Coverage of the nominal 95%, with noise that is correlated between adjacent hours (2,000 trials):

| Blocks | 12 hours | 24 | 168 | 720 | Width at 168 |
|---|---|---|---|---|---|
| 12 | 83% | 90% | 94% | 95% | 1.36 |
| 8, the first choice | 89% | 92% | 95% | 95% | 1.46 |
| 6, chosen | 92% | 93% | 95% | 94% | 1.57 |
| 4 | 93% | 94% | 94% | 95% | 1.88 |

The control is the fallback, because a member has no separately trained model. It measures the neighbors'
live input, and not what their gradients added or what training alone would have gained. The report says so.

## Check on real data

A running region replayed 17 hours of METR-LA speeds. At four sites, one of them with three replicas, the error
recomputed from `/v1/archive` and the source file was within 0.1% of the report's (2.8233 against 2.8210 at the
first). The report had up to 25 of about 30,000 labels fewer, since it omits readings that screening masks.

## Corruption and deletion (0.5.0)
Nearly all records share one layout row, so one flipped bit in it hid the whole archive, and queries by detector failed
for new data too. Setting the archive aside would lose 35 days. The writer knows the right bytes, so it repairs a row
that still has either their checksum or their content. An `UPDATE` is not enough where the unique index has an intact
copy of the row, so it rebuilds the small table. With a flipped bit, 70 of 70 forecasts are returned again.

A deleted file kept being written through its open descriptor. Reopening for each write would checkpoint and sync the
log every minute at every site; comparing the inode costs one `stat`. A flipped bit in the format version still stops
archiving with `archive_failed`, because it cannot be told from a newer release's archive.
