# The hub's worker under the national load

## Problem
The national hub has 20,000 detectors, 150 neighbors and 100 posts a minute. On 4e66b3e4 it kept 79% of its updates and used 84% of its neighbors, and its worst edge had 6.2 batches a minute
([where the time goes](where-the-time-goes.md)). The guess was that it needed less work, or a second process. **Most of the loss came from the order of the work, and from threads that shared the GIL.**

## Method
The rig had the real hub with 10 days of readings on 4 cores, and its 150 real neighbors on 7 others, with the feed and no requests. A `sitecustomize` module logged the wall and CPU time of about 30 functions
of the worker. One client polled the hub and one its neighbors, 100 times a second.
The machine was an EPYC VM of 32 vCPUs with a load average of 100 to 220, whose caches and disk the rig shared. **Each figure is a single window of 40 to 64 s,** and the commits were not alternated.

## What was wrong

| Cause | Evidence | Change |
|---|---|---|
| Every caller followed new readings: the step, the renewal, the publication and the status. | At a new origin, four such calls of 0.15 to 0.5 s ran in a row. The hub was local-only for 4 s. | A large site's steps and renewals keep the previous readings. `refresh_readings` is idle work. |
| Inputs were renewed just before the step, when the oldest had 0.15 s left. | A piece of work that began before that outlasted it. | One renewal per slot at phase 0.75, when the slot's frames have arrived. The margin is then 0.42 to 0.92 s. |
| A step's 75 frames exceed the window of 9 KB, so a third of them leave 40 ms later. | They waited behind a piece of work, and the next step discarded them. | Only batches, of 25 ms, run while frames wait. A large site steps at phase 0. |
| Reading the frames cancels the timer of the unsent ones. | With the new renewal, 9 messages per step were never sent. | `renew_inputs` sends too. |
| A gradient got only the bytes that the live embeddings had left. | By arithmetic, a new origin leaves none for 4 steps, which are 4 of an edge's 8 batches. | A large site's gradient is a part of its frame, and that frame goes first. |
| The first 4 late updates were shed, and batches that were due were dropped. | Each block has one chance per batch, so a shed update costs 19 blocks a batch. | A large site sheds none in a burst. A task lasts until its block's turn has passed. |
| Posts, monitors and the archive ran beside the step thread. | A batch took 38 ms of CPU time instead of 16, and the post 82 instead of 40. Together they took longer than one after the other. | They take turns, block by block. |

| The rig, in a steady feed | Hub's updates, % | Neighbors used: by the hub; of the hub, % | Gradients a minute, worst edge: at the hub; from it |
|---|---|---|---|
| 4e66b3e4 | 93.0 | 87.8; 90.2 | 8.4; 7.2 |
| New readings between steps, the early renewal, no shedding, the trunk's thread | 100 | 100; 95.7 | 8.4; 3.7 |
| Also batches first while frames wait, and the longer life of tasks | 100 | 99.6; 95.8 | 10.3; 4.7 |
| Also the send after a renewal, gradients in their frames, phase 0, turns for posts (84fa7ced) | 100 | 99.96; 99.5 | 12.2; 15.0 |

The changes of one row were not measured by themselves. The third row's window had an old correction. The last one began 45 s after a backlog of 3.5 minutes, in which no neighbor disconnected and 98.7% of the updates were kept.
The normal scheduling policy for a large worker follows from the run-queue time of the full load, and its gain was not measured: the rig's hub had idle cores.

## The profile, and the roofline

| Step thread, cores | 4e66b3e4 | Now | Note |
|---|---|---|---|
| Preparing batches | 0.31 | 0.19 to 0.21, and 0.30 while it catches up | The trunk, 0.10 more, runs on its own thread without the GIL. |
| The column pass | 0.18 | 0.09 | Its network is compiled, and the earlier days are kept by detector, in up to 130 MB. |
| Training | 0.13 | 0.08 to 0.10 | The rest was batches that the step had to prepare. |
| The members' forecasts, and encoding them | 0.09 | 0.08 | |
| Frames and the commit | 0.05 | 0.05 | |
| Exact passes over blocks, with their screening | 0.03 | 0.07 to 0.10 | They get the time that is left, up to 12 blocks a second. 1.4 ran before, and 4 to 6 now. |
| All | 0.89 | 0.83 to 0.90 | |

The thread is as busy as before, because the exact passes fill its idle time. What has a deadline takes about 0.6 cores of this machine. In one sample of 30 s, with a stalled disk, all threads held the GIL for 66% of the time.
**The goal of half a core was not reached.**

The compiled loops were 17% of the thread's cycles on 4e66b3e4, and are about 0.3 cores now, with the trunk's thread. That is the limit of this design. The rest is flat:
the interpreter 10%, `memmove` 7%, `malloc` 6 to 10%, and NumPy's calls on small arrays with cold caches. No other line has more than 3%.

## A new detector

| Work | Before | Change |
|---|---|---|
| The last hour's chunks, each with up to 3,200 appendices, were merged in the worker three times. | 45% of 9 s on the history thread, and 1.1 s after the rebuild | The child that screens the block compares them. The worker adds only the posts since the child's start. |
| The new loader added the posts since its creation to all blocks again, and then compared them again. | Most of the history thread's time, at a hub that was already late | It continues from the previous loader's versions. |
| A pass could read a post's version before the store had kept the post. | It then merged the chunks, and screened the post's 90 blocks at once: 10 s in one addition, probably. The race was found by reading, and has a test. | `get_version` waits for that commit. |
| Full garbage collections | Two or three of 0.2 s | They are 10 times rarer. |
| After `load_state`, each step compared the whole state with its packed copy. | 6% of the step thread, until the arrays changed | Equal arrays are remembered. |

Before and between these changes, eight additions took 9.5 to 53 s, the longest on a stalled disk. On 511e3f13, which lacks the second row, two took 8.4 and 8.5 s, of which `site update` itself took 3 to 4 s on busy cores.
The hub served no local-only forecast in the first, and 0.2 s of them, before the change, in the second.

## Rejected, and wrong guesses
- **All of a batch's preparation on another thread.** It holds the GIL for only 29% of its time, but in hundreds of short calls, and the posts show what sharing those costs. Only the trunk, which is one call, moved.
- **A process for the batches.** The history's newest pages are private to the worker. A fork would copy the page tables of 9 GB, and sending the windows would keep half of the work. Not built.
- **Waiting for every thread that stores a post.** On a slow disk one always does, so no idle work ran. Only threads that compute are awaited.
- **A fragmented heap as the cause of `malloc`'s share.** A young worker had only 926 free chunks. An old one was not examined.
- **"15 of 56 neighbors got no gradient in 20 s" is the schedule.** A block trains for 4 s of each set of 32 s, and an edge gets its 8 gradients then. In windows of 15 and 20 s the rig showed 0 to 32 gradients a minute, and in the last one of 64 s at least 15.

## What still stands in the way
**With its own cores the hub holds its rows. Among saturated servers it does not.** These are single runs of `reference_load --national` on 511e3f13, changed to 151 sites, 10 days of readings and one city of 1,000 detectors.
The sites had 8 cores of the busy machine, on which a request cost 150 to 180 µs. Neither run had a violation, and no run of 4e66b3e4 was made for comparison.

| Requests/s | Busy cores | The hub's worker, cores | Its updates, % | Its neighbors used, % | Worst edge, batches a minute | Post to forecast, s | New detector, s |
|---|---|---|---|---|---|---|---|
| 30,000, with disk stalls | 7.6 | 0.69 | 18.5 | 16.6 | 0 | Over 10 | 107 |
| 20,000 | 6.9 | 0.83 | 52.1 | 82.7 | 0.9 | Over 10 | 15.6 |

Two later changes answer those runs, and were not measured under that load: the new loader's versions, and following new readings in every third publication instead of every fifth.

- **The step thread waits for a core.** In the second run it ran for 0.42 s of each second, and was in the run queue for 0.33 s. It has the weight of one server, and shares its core with many.
  A higher weight needs root, or servers that yield to it. Reserving a core for it in `cluster up` is the next thing to try.
- **An old correction is screened in the worker.** That thread pauses for at most 0.5 s at a time, so beside a step thread without idle time it ran for 40% of one sample, and shared the GIL.
  The child process that screens a new block could do that work too.
- **A post that arrives during a pass of the loader is compared again by the next pass.** That costs about as much as adding it, and grows when the hub is late.

A run on several machines found that a replicated hub shed half of its updates when 18 neighbors lost power, before these changes. It was not reproduced: on 511e3f13, without replicas or a feed, the hub kept every update
when 18 of its 150 neighbors were killed, and when 18 were stopped for 8 s and then killed. Both of that run's faults overlapped the minute's old correction, which may have been the cause.

The step of a hub of 300 detectors was not made cheaper, and the error on a star is still unmeasured.
