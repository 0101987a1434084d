# Review of deferred screening, and of a backlog of posts

The design is in [scattered-posts.md](../scattered-posts.md). All runs are single ones on a busy machine. The sites of 20,000 detectors had 2 neighbors and 4 days of readings.

## A deferred reading counted as valid

A deferred reading was written to the rings, where it had no cause yet. Whatever reads the rings beside the causes took it for a valid one: the flags, the actuals, the scores, and the
rounded means of the adjustments. A guard covered rows after the newest screened one, but most posts fill a row that an earlier turn has screened.
So the next zero of a dead detector removed its flags `stuck` and `undecided`, as soon as another origin had replaced the cached flags.

A guard in each reader would have been the next special case. Now `DeferredReadings` keeps the readings, and the next writer of the block moves them to the rings.
Only the period guard and the comparison with the store look at both. The comparison must not end the deferral, since it runs after every post during an import.

A follower has no steps, and screened its blocks only after 65 s. Its actuals then differed from the trainer's, so it now screens before it answers a query.

## A backlog never ended

All 100 streams of the national hub started some minutes behind, and only 11 posts a minute succeeded. The 197 failed posts of an earlier benchmark were probably the same, since its feed also starts behind:
a steady feed at 5,000 detectors lost no post to an import, a link, a new detector or a backup.

| Cause | Change | Effect |
|---|---|---|
| Each post waited for its load. A post of several intervals has an unusual reading in most blocks, and at most 8 posts shared a screening. | From 3 concurrent posts on, a large site replies after the commit, and one thread loads all that have been stored meanwhile. | With half a CPU and 5 minutes of backlog, no post failed, and all updates were back after 10 s. With a fifth of a CPU, 86 failed within the first 13 s, and none later. |
| The queue is first in, first out. Once it is 5 s long, each job starts just before its timeout, is stored, gets 503, and is repeated. | For 5 s after a started job has expired, those that have waited for 2.5 s give way to newer ones. | In virtual time, 600 posts succeed in a minute instead of 85, with a capacity of 600. |
| A post scanned its chunk's appendix keys twice, and each move of the cursor releases the GIL. | One seek per timestamp. | The scans were half of the samples within the write lock, and are gone from the profile. |

The flushes were about a third of the time in the write lock, so group commit was not the first step. It is what a slow disk needs: beside another heavy writer, 34 of 111 posts of a steady feed timed out.
The other remaining cost is that each post reads and verifies its whole base chunk. A backlog of 4 intervals just after a start still had 8 posts repeated once.

## The error over a whole minute

`experiments/scattered-posts/time_averaged_error.py` posts each row in 24 parts, and gives each block its turn every 12.5 s. It compares the served forecasts with those of a site that screens each post at once.
After every row, the two had identical values, intervals and flags. The rows of 5 minutes are treated like minutes, which overstates their share by a factor of 5.

| Data | MAE against the exact forecast's, % | With injected faults | Largest extra move of a wrong reading, as a share of the interval's width |
|---|---|---|---|
| AMSTERDAM | +0.10 ± 0.03 | +0.02 ± 0.03 | 0.87 |
| PEMS04 | +0.03 ± 0.02 | +0.02 ± 0.01 | 0.37 |
| METR-LA | +0.02 ± 0.04 | +0.12 ± 0.03 | 0.10 |

AMSTERDAM has 720 rows, PEMS04 288 and METR-LA 96. The ranges are standard errors.

## What a replica writes

At 1,200 detectors, the log took 14 to 22 GB a day with the feed, and the worker's stores another 10. The 57 GB of an earlier run did not recur; a worker writes at 70 GB a day while it saves its first history files.
Each changed block of the saved forecast was logged whole. As a patch, a provisional change takes a few dozen bytes, and the log 11 to 12 GB a day. What remains is the exact round, which changes
all values of 6 blocks per step. A slower round at a small site would save most of that, and was not built.

## What held

- At 20,000 detectors, a feed with 15% unusual readings left all updates and 13 batches a minute, on 0.6 cores. One post with all readings of a minute took 1 s, and left 99% of the updates.
- A site of 1,000 detectors with 200 faulty ones was upgraded from 0.6.0, fed, killed just after scattered posts, backed up and restored. Its forecasts, flags, actuals and 75 suspects were equal after the kill and after the restore.
- Three replicas lost no post when the trainer's worker was killed, and then had equal flags and actuals.
