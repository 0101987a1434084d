# A server process and a worker process

## Problem
Release 0.4.0 failed the reference load on 8 idle cores: p99 0.5-1.9 s, with errors. A step was no dearer than in 0.3.0.
Serving, the model, ingest, replication and the archive shared one GIL and one priority, and two pacing rules and three
delays tried to keep them apart by sensing the load from inside (pacing.md). A probe with a separate server and a
low-priority worker had a p99 of 0.7 ms. process-tuning.md had tried each half alone, without gain.

## Decisions

**Where replication runs.** The shortest change kept the whole replica in the worker, and gave the server only the
shared record with the lease's expiry. It was rejected on paper: a starved or killed worker would then end read leases
and cause elections. The node, its links and its log are in the server. The stores stay with the worker, behind
`StoreAccess`, which has no state, so that a new worker needs no replay.

**One record, two slots, a checksum.** The probe's first version read a forecast and its expiry separately, and served
stale tags. A sequence lock needs memory ordering that Python does not give on Arm. Hashing 6 KB costs about 3 us. The
writer never touches the current slot, so a writer killed at any point leaves a valid record. The probe kept content and
tags in two records; one record and a `memcmp` of the content is simpler, and is what replicas send as well.

**Fork the first worker, exec the later ones.** A fork shares the imported modules (66 MB of PSS per site against 60 for
one process). A fork of the running server would inherit locks, connections and an LMDB handle. A third, idle process
that only forks workers was designed and dropped: whoever kills "the worker" by killing the server's descendants kills it
too, so the exec path was needed anyway. A successor costs about 0.6 s more to start, and does not share its modules.

**The server loads the configuration and pushes it.** A revoked token must not wait for a worker. It also means that a
worker which restarts while `site.toml` is invalid gets the running configuration.

**Notification by dnotify.** inotify allows a user 128 instances by default, and a region has 800 processes. `F_NOTIFY`
has no limit and is in the standard library. The worker takes the signal with `sigtimedwait` on its readings thread: a
Python handler would run on the step thread, and `Event.set` in a handler can deadlock with itself.

**Priority.** Weights count within a scheduler group.

| Arrangement | Problem |
|---|---|
| `SCHED_IDLE` everywhere | 0.3% of a core against any busy program at nice 0. A start would take minutes. |
| Nice 10 everywhere | 50 runnable workers on a core outweigh a server five times. |
| `setsid` and `/proc/self/autogroup` everywhere | Without root the machine makes 10 such writes a second: 40 s for a region, during which each worker has a full weight. |
| **Shipped:** one session under `cluster up`, with nice 10 up to 8 sites per CPU and `SCHED_IDLE` above; an own group of nice 10 under `site run` | Sites that a second supervisor adopts stay in the first one's session. |

These were reasoned from the kernel's weights, and only the shipped one was measured.

**When a worker is hung.** Silence alone would kill starved workers, and a restart is the largest piece of work that a
site has: overload would make work. The server kills only a silent worker with no runnable thread and none in disk wait,
or one that has used 120 s of CPU without publishing.

**The status.** Asking the worker for it timed out in the probe. Building it after every step cost 0.20 ms of 5.8. Now
its counters travel with every step, and the rest is rebuilt on a change and every 5 s. Three tests showed that clients
read `latest_reading` right after a POST, so the worker sends that one field ahead of the reply.

## What each change gained
Three regions of 60 sites at the same time on the same six cores, 2,400 requests/s each, so that the host's noise hits
all alike. Nearly every request finds cold caches.

| Server | us per request | Worker's threads, ms per step |
|---|---|---|
| The split alone | 141 | 4.21 + 0.19 |
| A connection keeps its header block; a step patches only the tags; one timer every 2 s; no polling of stores | 114 | 4.06 + 0.04 |
| Floor: the same server, writing a fixed response | 82 | |

`perf` shows 40% of the server's user time in the interpreter's loop, on loads: the cost follows the number of objects
and code pages that a request touches, and not its instructions.

## One client against the rest
`python -m benchmarks.heavy_clients`, on a busy machine; a later run by itself gave p99 7-22 ms, and 10 undisturbed.

| Case | After the split | Cause | Change | Then |
|---|---|---|---|---|
| 1,000 streams of 9 variants | p99 52 ms | Up to 128 new streams got their first event in one loop iteration | First events join the time-sliced pass | 17 ms (8 without streams) |
| Import of 43 million readings | 5 of 12 live posts got 503 | A POST waited for the lock of the loader, which read the import for 30 s | It waits 1 s for that, and is durable without it | 19 of 19 within 1.1 s |

The variant cache held 8 layouts and was cleared when full, so 9 variants missed every time. It now holds 32, and evicts
at random, since any order is defeated by a cycle.

## The minute's posts, on 5 cores
On an idle machine, 5 cores kept p99 under 1 ms without errors, but neighbor use fell to 61-82% and two probes timed
out. The CPUs were only 90-94% busy. In the logs of a saturated run, 763 connections ended with "no valid frame for 5 s",
although an equal share would have given every worker a step each second. No worker was killed as hung.

Two changes ran beside the shipped code, as three regions of 160 sites on 3 cores each, twice, on a host so busy that a
step cost 1.5 times its idle figure:

| | Updates/s of 320 | Neighbors, % | p99, ms |
|---|---|---|---|
| Shipped | 124, 130 | 74, 69 | 2.5, 5.1 |
| A GIL switch interval of 25 ms, except during long jobs (shipped later: [minute-burst.md](minute-burst.md)) | 99, 167 | 70, 76 | 4.1, 36 |
| Also nice 19 in place of `SCHED_IDLE`, with slices of 4 ms for steps and 60 ms for ingest (`experiments/step_slices.patch`) | 155, 169 | 76, 77 | 252, 4.7 |

The first guess, that timed waits for the GIL make work, is not confirmed. Neither change was shipped, since these runs
cannot separate it from the host. The second deserves an idle machine. An untested explanation for it, and for the idle
CPU time: the kernel treats a CPU that runs only `SCHED_IDLE` threads as idle, so waking workers pile up on one CPU.

A profile of the collapse (160 sites on 2 cores, ms per site in 35 s, of 225) shows the work that overload still makes:
receiving 34, preparing sets of 8 batches of which few are then trained 32, polling and new TLS handshakes 29, commits 28,
forecasts 26, sending 23, training 6.

## Start
A start costs about 0.23 s of CPU, and its profile is flat: loading the history 107 ms under the profiler, allocating it 19, the
first batches 30, the checkpoint 11, the site's layout 18, the pretrained weights 8. The launcher now loads the weights once, and the
checkpoint is no longer decoded twice; the two were not timed by themselves. A saved copy of the history would remove at most a
third, and was not built.

## The reference load on 8 cores
At 9593388, p99 was 0.96, 0.62 and 0.54 ms, and the service level held in 2 of 3 runs. At 85bf400, with the new model and on a
host with heavy steal, p99 was 0.6, 12.7 and 17.7 ms without errors, against 859-1,556 ms with errors for 0.4.0. There the
freshness probe timed out in every run of both, so the probe itself is suspect.
