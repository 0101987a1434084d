# Keeping a CPU backlog out of the run queue

Release 0.5.0 replaced this design: see [overload-control.md](overload-control.md).

## Problem

400 sites used 6.5 of 8 cores, yet p99 was 25 to 556 ms. At the start of each minute every origin
moves and the feed posts to all sites: about 2 core-seconds of extra work. Two things then hurt
requests. The kernel shares a CPU equally, so with 25 runnable threads per CPU the hottest site gets
4% of one and needs 15 to 20%. And a preempted trainer holds its site's GIL. Priorities fix neither
(process-tuning.md), and each fixed offset spreads only the work that it was written for.

A step may start half a slot late at no cost, so the backlog can sleep instead of being runnable.
Sites share nothing, so each has to sense the load by itself, as in carrier-sense networks.

## Sensors

Two regions of 180 or 200 sites ran side by side on 4 cores each, at 50 requests/s per site, for
20 s that include the start of a minute. That triples the burst's weight. This was the shared Zen 5
development machine, one run per row.

| A | p99, ms | B | p99, ms |
|---|---|---|---|
| No pacing | 733 | Back off after a wake-up over 1 ms late; ingest waits up to 3 s | 83 |
| Sense by the duration of `sched_yield` | 267 | As above, with a random ingest deadline of 2 to 5 s | 6.5 |

A fixed deadline only moved the burst: all sites that had not found an idle CPU started together
3 s later. Six more pairs tried to rank thresholds and probe counts, and could not: one core set was
consistently slower than the other, and the host often took enough CPU to saturate both. Pacing does
nothing for a mean load above about 95%.

## Result

The reference load on 8 cores of an otherwise idle Zen 3 VM, three alternating 60 s runs:

| | Without (0da1d27) | With (3b2018d) |
|---|---|---|
| p99, ms | 1.9, 2.1, 7.9 | 2.0, 2.7, 1.8 |
| p99.9, ms | 31, 86, 602 | 11, 26, 4.3 |
| p99 of the worst second, ms | 95, 311, 834 | 27, 117, 8 |
| Cores used | 5.8, 5.8, 6.0 | 6.1, 6.1, 6.0 |
| Slowest acknowledgment to forecast, s | 1.3, 1.3, 1.4 | 0.5, 0.4, 0.5 |

The run without pacing already passes: a cheaper reading store and forked sites had landed in
between. Pacing buys margin, for about 3% more CPU. It also replaces the 1 s poll that had spread
the loading of posted readings; they now load before the acknowledgment. So the last row is partly
a shift: under load the acknowledgment itself comes later.

## A trap

The first version deferred any POST. A feed that posts to one site after another would then wait
seconds at each site of a saturated machine and never catch up. Deferral is therefore limited to the
first 6 s of an interval, which bounds the sum. A burst at another time is absorbed only by the
steps backing off.

A second trap, found in review: each queued POST had its own deferral, so 23 of 32 parallel ones at
a saturated site exceeded the 5 s job timeout. Queued requests now share one deferral.

One rule can replace both (d237727): count the random deadline of 1.75 to 3.5 s from the start of the
interval, not from the request. In three alternating runs on 8 cores, with other changes (777f5db), p99 was
1.3, 2.1 and 3.4 ms against 1.8, 1.3 and 1.3, and p99.9 was 3, 29 and 346 ms against 99, 3 and 3. That may be
noise. But a feed takes time to reach 400 sites, which spreads the deadlines, and the single rule removes
that spread. Six lines were not worth the risk, so it was reverted.

## Seven cores

On 7 cores the result is bistable: a run either absorbs the burst or stays saturated for many
seconds. Probes are wake-ups, so they add load exactly then. Three alternating runs per pair:

| Model | Change | p99 without, ms | p99 with, ms |
|---|---|---|---|
| 3b2018d | No probe for a step that wakes on time | 1,252, 1,788, 1,753 | 876, 763, 1,753 |
| 4e4b3a6 | Also a backoff's wake-up as the probe, and 1 s instead of 0.7 before the serving thread recomputes | 3.6, 2,267, 2,013 | 1,156, 524, 1.5 |

Errors in the second pair fell from 0, 51,011 and 32,292 to 6,368, 0 and 0. Both changes were kept,
although the ranges overlap.

We then guessed that steps forced at their deadline cause the collapse, and tried to hold them back
further (`experiments/burst/`: two regions on 7 cores each, 30 s intervals, six bursts per variant).

| Variant | Requests over 10 ms per burst, thousands | Most steps lost in a burst |
|---|---|---|
| As shipped | 1, 3, 8, 28, 31, 92 | 159 |
| A wake-up counts as late after 0.15 ms | 2, 6, 13, 16, 26, 83 | 419 |
| Deadline at 0.9 of the slot | 3, 4, 5, 39, 52, 58 | 182 |
| Forced steps stay off two CPUs | 4, 9, 22, 35, 51, 97 | 55 |
| Both of the last two | 5, 5, 13, 53, 57, 88 | 430 |
| Deadline at 0.9, then skip the step | 2, 5, 14, 53, 72, 138 | 1,072 |

None helps, not even skipping steps. The machine's speed at the time decides. The burst is also
larger than we had thought: 1.2 to 1.7 core-seconds of ingest, and about 4 in steps, which take 1.5
ms longer in the first second and up to 1 ms longer for five more. Every site's new embedding makes
six neighbors recompute a forecast, first for the new origin and again for the new readings.

Under saturation the hot sites starve first, so we also tried priorities. The kernel groups threads by
session and ignores nice values across groups; for the last three rows the launcher called `setpgid`
instead of `setsid`. Cold means all but the 30 hottest sites. One run of the first two rows is left out:
for an unknown reason both regions lost up to a third of their steps throughout, in either variant.

| Variant | p99 of each 30 s interval, ms | Failed requests | Steps lost |
|---|---|---|---|
| As shipped | 6, 7, 9, 1,286 | 1,776 | 0 |
| Cold sites' groups at nice 10 | 2, 2, 5, 48, 413, 439, 542, 1,945 | 4,227 | 2,709 |
| All sites in one session | 6, 6, 17, 129, 771, 2,014 | 4,900 | 195 |
| The same, cold sites' background threads at nice 10 | 1, 3, 116, 146, 260, 741 | 0 | 3,027 |
| The same, all background threads at nice 10 | 1, 5, 6, 53, 59, 382 | 0 | 1,081 |

Low priorities turn timeouts into lost steps and do not bring p99 to 10 ms, so none was kept. One
session used the same CPU time (5.7 to 6.1 cores against 5.8 to 6.2).

Midnight adds no burst, since sites rebuild their profiles at different times over 4 hours. In 20
loaded sites the mean step took 3.7, 4.0 and 3.7 ms in the minutes around local midnight, and the
longest 11.7 ms.

## Attempts to lower the mean

The model takes about 2.9 ms of a step in the region, and 1.5 ms when repeated in one process.
The whole step takes 4.8 to 5.7 ms. Variants ran in the
same region at the same time, on sites chosen by id or in alternating 2 s periods, which cancels the
machine's noise (`experiments/cold_step/`).

| Guess | Change | Without | With |
|---|---|---|---|
| TLB misses | Collapse the heap into huge pages | 4.80 to 4.94 ms per step | 4.78, 4.84 |
| DRAM latency | Stream all 20 MB of private memory into the cache before the step | 4.86 | 4.77, plus 1.90 for the streaming |
| Requests evict the trainer's lines | Serving threads on 2 cores, trainers on 4 | 133 µs per request, 5.67 ms per step | 115 µs, 5.54 ms |
| Migrations | Also pin each serving thread to one core | the same | 114 µs, 5.72 ms |

None was kept. Separate cores save 6%, but would cap the peak request rate. Since warming the data
changes nothing, the likely cost is cold instruction caches and branch predictors, and only running
less code helps.

## Shedding steps (0.4.0)

The aim was one rule in place of the two deferrals, with serving the last thing to give way. **It is not
reached.** All runs used a 32-vCPU EPYC VM with two to four regions at once, which raises the cost of each.

**First sensor: the previous step's run-queue delay** (`experiments/pacing_run_delay.patch`). 200 sites on 3
cores with the old model, one run per cell, at two thresholds:

| Variant | Errors, % | Updates/s of 400 |
|---|---|---|
| Deferral only, as in 0.3.0 | 26, 15 | 336, 382 |
| Shedding only | 2.4, 0 | 196, 204 |
| Both | 7.2, 0.1 | 181, 210 |

It protected requests best, but halved training with 0.4 cores idle, and p99 stayed near 1 s. The likely cause is
that a sensor one slot old makes all sites shed the same slots. At the lower threshold it would also have shed on a
merely busy machine, where the ratio of wait to run time had a median of 1.1.

**Second sensor, shipped: the latency of the step's own wake-ups,** against a limit that grows with its wait. With
the last probe alone, 160 sites on 2 cores had 17 to 23% errors at limits from 1 to 10 ms; the mean of the probes is
used now. `experiments/reference_rows.sh`, alternating with 5a15989; the host was slow in the first pair:

| Row | 0.3.0 | 0.4.0 | Target |
|---|---|---|---|
| 8 cores: p99, ms | 2,223, 3.9, 3.2 | **2,179, 134, 456** | |
| 8 cores: cores used | 6.5, 5.2, 5.1 | 5.8, 5.4, 5.5 | |
| CPU per update, ms | 6.2, 4.0, 4.5 | 5.0, 4.3, 3.9 | 2.5 |
| 4 cores: errors, % | timeout, 37, 36 | 34, 37, 36 | service level |
| 3 cores: errors, % | timeout, timeout, 38 | 45, 44, 43 | 0.01 |
| Restarting 10% on 5: errors, % | 42, 29, 17 | 13, 15, 21 | 0.01 |
| Uneven on 6: errors, % | 31, 6.9, 0 | 0.7, 1.5, 4.9 | 0.01 |
| All restarted on 16: serving, s | 10.7, 8.3, 7.5 | 13.3, 9.1, 9.5 | 5 |
| The same: joint, s | 11.0, 9.8, 8.0 | 13.9, 11.2, 10.3 | 10 |

The rows on 3 to 6 cores lasted 30 s, on tmpfs. On 5 cores, not every killed site served within 20 s, in either version.
One freshness probe on 8 cores timed out. With 40 sites on a busy machine, an update took 10.3 and 9.6 ms at `baseline`
(a third run failed), 5.1, 4.9, 5.1 at 0.3.0 and 4.8, 5.3, 5.2 now: a ratio of about 2.

- **On 3 cores the sites still ran two thirds of their steps while 44% of the requests failed.** Each site is its own
  scheduler group, and a group that mostly sleeps is woken promptly, so wake-up latency understates the overload.
  The next thing to try is the first sensor with a shedding probability per site, which breaks the lockstep.
- **The tail on 8 cores is worse than in 0.3.0, and the cause is not established.** Waiting for an idle CPU as 0.3.0 did
  (`experiments/pacing_idle_only.patch`) did not help: p99 1,685 ms against 5.0, in one run. Untested suspects: the ingest
  deadline now counts from the start of the interval, a POST costs more with screening (11 ms cold), and all
  sites may prepare batches or change their serving weights in the same slot.
- A new origin now waits 2 to 5 s for its readings, to save one of two recomputations. Its gain alone was not measured.

A cold step of the new model, before its batches were reused (`experiments/site_profile`): 6.0 ms, of which the model
took 3.2, sockets and TLS 1.1, the engine 0.8, the commit 0.65 and the configuration check 0.15.

## Spreading the bursts did not cure the tail

Three bursts were then spread: each site prepares its next batches and changes its serving weights at its own step,
and on a busy CPU a POST waits for the site's own time instead of retrying. Their gains were not measured one by one.
`experiments/cpu_timeline.py` on 24 sites had shown 14 ms of extra CPU per site at the start of a minute, against 6.

`python -m benchmarks.reference_load --site-cpus 24-31 --client-cpus 20-23 --idle 3 --warmup 5`, alternating. Other work
shared the machine until the fifth run:

| Run | Version | Cores | p99, ms | Errors of 1.2 M | CPU per update, ms |
|---|---|---|---|---|---|
| 1 | 0.4.0 | 6.8 | 1,718 | 15,126 | 5.5 |
| 2 | 0.3.0 | 6.4 | 191 | 0 | 4.3 |
| 3 | 0.4.0 | 7.9 | 2,657 | 312,385 | 7.3 |
| 4 | 0.3.0 | 6.8 | 1,252 | 5,813 | 6.6 |
| 5 | 0.4.0 | 6.9 | 1,860 | 25,031 | 7.8 |
| 6 | 0.3.0 | 5.6 | **2.4** | 0 | 5.3 |
| 7, with the timeline's sampler | 0.4.0 | 7.2 | 1,974 | 13,310 | 6.5 |

**0.4.0 misses the service level where 0.3.0 holds it.** Our guess that bursts at an equal mean were the cause was at
best incomplete: here the mean is higher too. In run 7 the background threads used 10 to 14 ms per site and second
throughout, with no peak at the minute, although the model alone is cheaper than before (model-framework.md). The next
step is a profile of those threads at 400 sites. Untested suspects are the checkpoint's 350 KB, which is copied and
compared in every step, the dearer forecast after each neighbor's change, and the archive and monitor.
