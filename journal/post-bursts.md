# Bursts of posts, and the starts of a large site

In the national load, the hub's worker held the GIL for posts in 14% of the samples, and for passes over the store in 7%. After an outage, its 100 streams catch up at once, and that stopped its steps for 24 to 35 s.

**All times are from 4 cores of an AMD EPYC VM whose other cores were busy,** and on which a plain Python loop took 1.24 ms for 100,000 additions. Unless noted, they are single runs.
[experiments/post-bursts](experiments/post-bursts) has the scripts that time a post's stages.

## What a post costs

A post has 133 of 20,000 detectors, from about 90 blocks.

| Change | CPU ms per post: before; after |
|---|---|
| The store keeps the layers of the two chunks that were posted to last. Each post had copied and verified up to 5 MB of its chunk, and decoded 100 to 400 appendices. | 5.1 and 10.1; 2.4 and 1.9 |
| A block's deferral changes its 5 values one by one, in place. It had made about 65 NumPy calls and copied 150 KB. | 20.1; 9.4. The unchanged screening beside it took 17.3 and 17.7. |
| `gather_columns` uses `take` on a flat array, for 90 columns of 532 rows | 2.0 and 2.1; 1.6 and 1.2 |
| A post no longer hashes, copies and filters the site's 20,000 ids. The first posts also built 8 indexes of them at once. | 12% of the GIL samples in a burst; 2% |
| A live post is final although an old correction is pending, unless their times overlap. A pass had compared each with its 90 blocks again. | 7% of the GIL samples in the national load; not profiled again |

The first version of the scalar deferral still copied its three arrays, and gained only a quarter. The deferred states of 200 posts are bit-identical to those of the former code.

## Group commit

The thread that finds no commit in progress takes all waiting posts into one transaction. Each keeps its own stamp, version and request record, so the store's records equal those of single commits byte for byte.
No post waits for another to arrive. If one fails for its own reason, each is repeated alone. A failure of the disk fails all of them, since they may be stored.
A replica applies the posts of one job in the same way. That was not timed.

| 100 posts, s | Single commits | Groups from 8 threads | From 24 threads |
|---|---|---|---|
| A disk that others were writing to; three alternating runs | 4.9, 2.2, 3.0 | 0.6, 0.9, 1.0 (23 commits) | 0.4 (8 commits) |
| With 60 ms more per commit | 8.4 | 2.3 | 0.8 |

The server admits 8 posts at a time. More would help a slow disk, but they would also parse together and compete with the steps for the GIL. That was not tried on a site.

## Group commit did not end the stall

| 100 streams that are 3 minutes behind | Failed posts | Until 100 are stored, s | With under half of the updates, s |
|---|---|---|---|
| With group commit, the kept layers and the scalar deferral | 66 | 10.3 | 24 |
| Also the cheaper ids, 256 kept writes instead of 32, and a load that waits for the end of the burst | 0 | 3.7 | 8 |

Every few posts had been loaded into all 150 blocks, and the step thread had then forecast all of them again. The posts got half of the GIL, timed out, and came back as repetitions, which cost more.
Posts that were still being parsed had not counted as concurrent, so some were also loaded one by one. A load now waits while 3 posts are in the worker, for at most 1 s.
A block that gets over 600 values in one load is screened at once, since deferring them would cost as much.

With the later changes of the step loop too, a backlog of 5 minutes on shared cores had 1 failed post and 8 s with under half of the updates.
One of 8 minutes, on cores that ran only the site, had 2 failed posts, and at least 87% of the updates in every 4 s. Storing 100 posts took 6.7 and 5.9 s, just over the queue's timeout.
Longer backlogs were not run. From 15 minutes on, each load screens its blocks from the start of the day.

The trainer of a replicated site also loads after each applied job, and does not wait for the end of a burst.

## Starts

**A first start cannot take 90 s on these cores without other screening.** 90 s on 4 cores are 2.4 s for each of 152 blocks, and screening one takes 2.5 to 2.9.
The compiled reliability network is 19% of that, and no other line has over 2.5%. Conversions of float16 are under 10% in all. The rest of a block is:

| CPU s per block | Before | Now |
|---|---|---|
| Reading its columns from the store, in 8 passes for all blocks | 0.63 | 0.36, without a copy of each chunk |
| Writing them to its rings | 0.23 | 0.24 |

A start after an upgrade has the screening file, and so mostly computes only the means. It took 100 s on shared cores, and 92 s on cores that ran only the site.

A restart took 22 to 27 s, nearly all of it on the worker's main thread. In one profile, that was 7 s to build the model, 5.7 s for the first pass of every block, 1.7 s to load the checkpoint, 1.6 s to partition the detectors,
and 1.9 s to screen the last hours. The server took 3 s before that. Verifying 13.5 GB of history files takes 5 to 7 CPU seconds beside it.

The verifying threads also unpickled the files, which needs the GIL, and the engine's start then took 8.8 s instead of 1.5. They now only verify. With the engine, loading takes 9.1 to 9.7 s instead of 11.3 to 11.9.
1, 2, 3 or 4 threads made no clear difference, and neither did `MAP_POPULATE` or a longer switch interval. Reading with `pread` saved a quarter of the verification's CPU time, and was not adopted.
Reaching 10 s needs the model's layout and its blocks' attention in a cache, or on several cores.

## Power loss

The history files were never flushed, so a power loss left the blocks that had been saved recently to be built again. A site with several blocks now flushes them after each save, outside the block's lock.
A block that is being saved at that moment can still be torn. A site of one block does not flush, since it serves only after that block is built, which takes about a second.

## Memory

Of 7.5 GB, 5.4 are the means that training reads, and each of their pages was resident after 2 minutes. The other history pages are 0.4 GB, and the heap is 1.4.
So 6 GB needs means of under 5 bytes per detector and minute instead of 6.8, which would change the forecasts. Unmapping the pages after each read would lower the figure, but not the page cache that the site needs.

## Writes

| GB a day, in the first and the second minute of a feed | 42 | 27 |
|---|---|---|
| The step log | 30 | 20 |
| Posts | 6 | 6 |
| The archive; the rest | 2.8; 3 | 1.0; 0.1 |

A usual step logs 21 KB, which is 3.7 GB a day. The rest of the log is each block's 100 KB of correlation sums, which are replaced at each of the first 16 changes of the serving weights, and then at every 16th.
So a new site writes at this rate for its first hours. Those sums compress by only 5 to 11%.

## The benchmark at 20,000 detectors

`python -m benchmarks.large_site --detectors 20000 --no-backup` ran twice. The load average of the whole machine was 40 to 200.

| | 26bd93b1 | 07ff624c |
|---|---|---|
| First start; restart, s | 221; 27 | 195; 33 |
| Failed posts | 312 | 0 |
| Longest time to a forecast, s: a probe; a post of the feed | Over 10; over 10 | 0.3; 2.4 |
| The same during a new link | Over 10; 4.1 | Over 10; over 10 |
| During a new detector: updates, %; seconds until its forecast | 58; 174 | 38; 125 |
| Cores; batches a minute | 1.09; 7.5 | 1.17; 15 |

The first run's failures began when its idle neighbors also missed steps for 1.6 to 2.5 s, which points to the shared disk. Those during the link came in both runs, and are [LS1](bugs/bug-ls1-import-at-a-large-site.md). The former table had 0.4 s and 98% there.
In a sample of that period, one thread held the loader's `changes` lock in `read_new_versions` to compare readings, and two others were waiting in that method.
The pending import and the builders of the changed blocks were running too. A post that misses the direct path waits for that lock.

The site of 200 detectors shared its cores and disk with a backup for its first minute.
