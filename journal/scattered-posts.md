# Scattered posts, and the work between a hub's steps

The national hub gets each minute in 100 posts. Each has 133 detectors from about 90 of its 150 blocks, so the feed touches 150 blocks a second. The hub kept 9 to 33% of its updates, and
a reading took 5 to over 10 s to reach its forecast. With 150 neighbors it also lost its connections and never recovered.

**All times are from a shared Xeon VM of 32 cores with a load average of 100 to 170,** on cores that ran only the site. Each is a single run.

## Why an exact forecast per post is out of reach

One block of 133 detectors took 25 ms: 3.5 to screen, 15 for the inputs and the trunk, and 6.7 for the members with and without neighbors. That is 3.7 cores for the feed.
Attention is dense within a block, so one reading changes all of its forecasts. The products alone are 0.3 GFLOP per block, which is 45 GFLOP/s, or 0.6 cores at the peak of BLAS. Training needs another 0.4.

| Option | Verdict |
|---|---|
| Exact forecasts in rounds, within a CPU budget | A round takes 4 to 10 s. It is the fallback, but misses 1 s. |
| Blocks in several processes | Exact and fast enough, but with 2 to 4 cores, and a copy of the history's state in each process. Not built. |
| Blocks that follow the posts | The partition would depend on the feed, and would cut every road. |
| Serve small posts first | It would pass the probes, which post one detector, and help no reading of the feed. |
| Run the changed detectors' rows with the recorded attention values of their peers | The closest approximation, but it needs a recording and a replaying form of every layer, and of the slots. Not built. |
| **Correct each changed detector by a difference of two passes, and forecast its block exactly soon after** | Chosen. It calls the one definition of the features and the network, and keeps nothing of a block's pass. |

## The design

1. `history/deferral.py`: a post to 5 or more blocks waits outside the rings without screening, if each reading is within the limits of its detector's last hour. Otherwise that block is screened at once, as before.
   A masked detector has limits too, so the zeros of a dead one are deferred, and its recovery is not.
2. `model/column_pass.py`: each changed detector is read twice, with and without its deferred readings, and all of them go through the frozen network together. The difference is added to the served value,
   within its interval. No embedding, label, flag or interval gets it. The archive keeps what was served.
3. After each step, the next 6 blocks with deferred readings are screened and forecast exactly. A round takes 12.5 s at 150 blocks. The result is then bit-identical to a restart's.

A block in which over a third of the detectors have changed is forecast exactly at once, since the column pass would cost more. So a feed of one post a minute takes one round of block passes.

**The first attention was wrong.** Each detector attended only to itself, with and without its new readings. The network expects the mean of many peers, and amplified the detector's noise.

| What a changed detector attends to | Distance from the exact forecast at 15 minutes: flow; speed |
|---|---|
| No correction | 0.085; 0.087 |
| Itself, before the post | 0.070; 0.093 |
| **All detectors of the pass, before the post** | 0.039; 0.041 |
| The same, and itself after the post with a weight of 0.12 | 0.062; 0.049 |

These are synthetic minute data with a mean flow of 24, and an eighth of the detectors changed.

## The error

`experiments/scattered-posts/column_pass_error.py` scores the worst moment, at which every detector has a deferred reading. It uses the pretrained weights without neighbors, and one day.

| Data | Ordinary readings, % | MAE against the exact forecast's, %: corrected | Without the readings | Corrected, averaged over time |
|---|---|---|---|---|
| AMSTERDAM, minutes | 96.7 | +1.27 | +1.49 | +0.13 |
| With injected faults | 82.9 | +0.69 | +0.46 | +0.07 |
| PEMS04, 5 minutes | 99.0 | +0.26 | +1.67 | +0.01 |
| With injected faults | 90.7 | +0.59 | +2.41 | +0.01 |
| METR-LA, speeds of 5 minutes | 99.2 | +1.07 | +2.01 | +0.02 |
| With injected faults | 87.7 | +2.08 | +2.34 | +0.04 |

The last column is computed: a reading waits 6.25 s on average for its block, out of an interval of 60 or 300 s. [The review](bugs/scattered-posts-review.md) has measured it.

**The correction recovers little on minute data.** Most of what the newest minute is worth comes through the peers, which the column pass does not have. The first design forecast each block exactly only at a new origin,
and would have cost about 0.6% on AMSTERDAM. The round of 12.5 s is what keeps the error under 0.2%, for about 0.2 cores. It pauses while an old correction or an import waits for the GIL.

On a dirty feed, 10 to 17% of the readings are not ordinary. Most belong to a block in a shift, or to a detector with under 6 similar readings in the last hour. At 20,000 detectors that would be 20 to 40 exact passes
a second, which would take the time of the batches. In the review's run they did not.

## The work between steps

A late hub found its next batches unprepared, and prepared them all inside the step, which made it later. Now a step prepares at most 4 blocks, and trains only those that are ready.
Everything else is done between steps, in pieces of under 0.1 s and in this order: waiting forecasts, the next origin, batches, deferred blocks.

| Change | Before | After |
|---|---|---|
| The column pass, and batches between steps, with 150 neighbors | The hub lost its neighbors | 100% of updates, 0.7 to 0.9 cores, 0.05 to 0.6 s from a post to its forecasts |
| Inputs are renewed just before a step that could outlast them, and the next origin moves out of the step | Local-only for 0.05 to 0.3 s in a quarter of the steps, and in all of them before an origin | Never in one minute |
| The round of deferred blocks | 0.7 to 0.9 cores | 1.0 to 1.1 cores |
| A child process writes the screening file | 40 s with 5 to 65% of the updates, after a first start and after a run's first correction | Not in the worker |

The expiries had gone unnoticed, since a sample of the status rarely meets one. A step at phase 0.25 starts before the usual renewal at 0.4, and then has 0.18 s until the oldest input expires.

The probe for the feed's own posts is new: it watches 50 of a post's detectors until 90% have other values. Before the round of deferred blocks existed, 2 of about 150 watched posts in a steady feed took 5 and 10 s to reach that share. The cause was not found. Small flows are rounded, so an ordinary reading need not change them.

## Two faults that the full benchmark showed

- At 20,000 detectors every query timed out behind `/v1/detectors`, which searched the window of each of 6,700 silent detectors by itself. One pass per block takes 5.6 ms instead of 44. Detectors that are stuck are still searched one by one.
- A new detector took 131 s after an import and a link. Its block was screened in the worker, where it paused for three quarters of the time, and the pending import made it start again. Both now happen in one child process.
  At 5,000 detectors it then took 6.1 s, and `/v1/detectors` 0.3 s. Neither was measured again at 20,000. In that run 197 posts failed and were repeated. Their times were not recorded, and another site of 20 GB was deleted meanwhile.

Three replicas of 1,200 detectors made all updates, and served a post to a follower within 0.6 s. No post failed when the trainer was killed. The trainer wrote 57 GB a day, probably because each post changes most parts of the fallback in its log.

## A new detector made the hub serve its local-only forecast

A hub's edges carry a frame every 2 steps, so its oldest input expires after a pause of 0.3 to 0.8 s. In the national load, adding one unlinked detector cost about 5 s of joint forecasts.
The national hub was run with 2 days of readings, its feed and 6 of its 150 neighbors, on 3 cores of a busy machine. Each publication logged how long the previous one had been expired or had lacked neighbors.

| Work for one new detector | CPU seconds | Change |
|---|---|---|
| The model's layout, on the step thread | 0.37 | It is built on the history thread in 0.22, and shares the previous road graph. |
| The manifest's digest, twice on the step thread | 0.2 | An equal published manifest keeps its digest. |
| The partition into blocks, which holds the GIL | 0.2 | Equal links keep their clusters. It takes 0.1. |
| Tracing the encoders again | 0.08 | Equal slots keep their programs. |
| Receiving the manifest, directly before the history thread started | 0.15 to 0.3 of waiting | The step thread renews and publishes in between, and again before it adopts the model. |

| Five additions each | Seconds without neighbors | Seconds until the detector's forecast |
|---|---|---|
| Before | 1.3, 2.9, 2.4, 8.0, 2.8 | 8.0 to 13.2 |
| After | 0.3, 1.0, 3.4, 0.6, 0.7 | 7.5 to 8.2 |

The addition that cost 3.4 s met a new origin. With all 150 neighbors some input is always near its expiry, so the national load will lose more than these figures.

A short switch interval during the load gained nothing: 1.1 s on average, against 0.6 without it, both before the renewals were added. The history thread pauses for the steps only twice,
because each pause may take 0.5 s of the 10 s that the change has.

Some pauses of about 0.1 s remain: a full garbage collection after the manifest is unpickled, `set_links` on unchanged blocks, and the traces of the changed block.
The status also computes a second forecast if a post arrives during a publication.

## What is left

- **A burst of 100 posts can still overflow the queue of 5 s,** as when all streams catch up at once. [The review](bugs/scattered-posts-review.md) has ended the collapse that followed. Each post has its own transaction with two flushes. Group commit in the store is the next step.
  Queued posts no longer take the slow path, and a look at the store's version no longer merges appendices. Their gain could not be told from the noise of a busy disk.
- A restart takes about 2 s for the server, 3 s to verify 13 GB, 3 s to screen the last hours, 2 s for the engine, 2 s to listen, and 8 s for the first pass of every block. Verifying now overlaps the engine's start.
- A first start is the flat profile of screening. Forecasting from the last week first would reach 90 s, but would serve worse forecasts and delay the right ones, so it was not built.
- The means that training reads are 5.4 GB, all of which it touches within minutes. Only lossy speeds and occupancies would reach 6 GB in all.
- A restart during the screening of an import, after a new link, took 127 s.
- A correction of another old chunk each minute still writes 23 GB a day, and blocks still have no halo.
