# A lease needs progress

## Problem

The event loop renewed the trainer's lease whatever its training thread did. With that thread hung, all replicas served a
frozen origin for 135 s. A corrupt trainer spread its store, a trainer with a wrong clock moved every replica's origin, and
one with a slow disk resigned and was reported as having no majority.

## Handing over instead of resigning

A leader that resigns makes every lease lapse, and the site cannot tell whether anyone is better. Each acknowledgment now has
the follower's fault and wall time. The leader names a successor only if one is healthy, and first commits an empty entry,
which proves that a majority can write. So when all disks fill together, the leader stays and serves.

The successor renews the read leases on the old step at once, and trains when the old trainer's lease would have ended. In the
simulator the serving gap of all handovers is 0.

| From the worker's stop to the next served step, live | |
|---|---|
| First version, with the neighbor blocked | 5.2 s: 2.5 to notice, 0.7 for the old lease, and 2.0 listening for that neighbor |
| A successor that has a recent step and a verified majority listens for 0.45 s | At most 3.5 s in four faults, two of them at the trainer |

Starting the successor's engine during the old lease would gain 0.7 s more. It was not built, because two trainers could then
send at once.

## Overload

`experiments/replica_conditions.py` puts three replicas on one core with busy processes, for 25 s at each level.

| Case | Busy processes | Elections if every silence of 2.5 s counts | If a runnable worker gets 30 s |
|---|---|---|---|
| `overload` | 4, 8, 16 | 0 | 0 |
| `overload` | 32 | 3 | 4, 7 and 12 |
| `starvation`: the workers have a seventh of their usual weight | 4; 8 | 0; 2 | 0; 0 |

A starved follower does not exclude itself as a successor, since an idle worker needs so little CPU time that it looks healthy.
So the server reads its silent worker's thread states. A worker that is runnable but has under a quarter of a core is starved,
and one that is stopped, blocked or spinning is hung.

That rule was built for the second row, on a wrong guess. Once handovers were logged with their cause, that row had none: a server
with 3% of a core misses its own lease of 0.8 s. That remains. The third row is the case that the rule does fix. The first run
showed no overload at all, because its busy processes shared one scheduler group.

## Other conditions

The same experiment, on a busy machine. The 0.4.0 column is from the fault reports, which used real delays and disk limits.

| Condition | 0.4.0 | Now |
|---|---|---|
| The trainer's clock jumps an hour ahead | A wrong origin everywhere | One origin, the right one; `replica_wrong_clock` |
| Its log writes take 0.7 s, then 4 s | `replica_no_majority` | Only `slow_disk`; it hands over at 4 s |
| A snapshot of 1.3 GB, whose receiver is paused for 10 s | A write waits 1.6 s; aborted after 3.5 s | The slowest post took 0.17 s; the transfer completes |
| 12 posts/s, round trips of 40-80 and of 80-160 ms, 1% loss | 72% fail | 0 of 360 each; p99 0.40 and 0.69 s |

The copy had held the lock that every transaction takes briefly; it now has its own. The delay and the loss are injected at the
replicas' connections, and the slow disk in their log store, not in the kernel. The posts gain from two changes that were not
measured apart: eight commit concurrently, and the client repeats a request only after three times its usual latency.
