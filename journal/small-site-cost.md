# What a small site costs without requests

## Problem
The targets are 0.75 times the cores of 0.7.0 without requests, and the reference load's service level on 1.2 times the cores that it uses.
**The small sites miss the first: they take 0.89 to 0.91 times as much.** The minute's burst is no cheaper, and the second target was not shown.

## Method
The machine was a busy 32-vCPU AMD EPYC (Zen 5) VM, of which these runs had 3 vCPUs. A step took from 2.3 to 4.6 ms, depending on the other work, so only figures of one run compare.
The tools are in `experiments/small_site/`.

| Tool | What it measures |
|---|---|
| `compare_threads.py` | One fed region per version, side by side: 25 sites of 50 detectors and 4.8 neighbors. It reads the kernel's CPU time of every thread for a whole minute. |
| `sampler/` | The Python stack of every thread, once per 250 µs of its CPU time. System calls count for their line. It adds 12 to 25%. |
| `paired/` | Each worker draws a variant at every step. That resolves 15 to 40 µs. Steps that prepare batches are left out. |

## Result
Three runs, with the regions rotated. The figures are µs per step and site. 71ab1092 also has the cheaper batches and the servers' pacing of other entries.

| | 0.7.0 | a649edff | 71ab1092 |
|---|---|---|---|
| The step thread | 2,587, 2,860, 3,097 | 2,643, 2,937, 3,137 | 2,264, 2,553, 2,738 |
| The worker's other threads | 191, 226, 195 | 234, 246, 314 | 175, 211, 213 |
| The idle server | 132, 145, 160 | 131, 143, 158 | 157, 172, 186 |
| **All, relative to 0.7.0** | 1 | 1.03, 1.03, 1.05 | **0.89, 0.91, 0.91** |
| Page faults of the step thread | 23 to 25 | 30 to 31 | 2 to 4 |
| The minute's burst, ms | 13.9, 16.0, 18.6 | 14.6, 15.7, 19.8 | 14.1, 16.3, 19.6 |
| Private memory of both processes, MB | 54 to 56 | 56 to 57 | 60 to 62 |

Two earlier runs gave 0.93 times 0.7.0, when the servers' pacing cost 85 to 105 µs more than 0.7.0's server.
The fixes between 0.7.0 and a649edff had cost 3 to 5%: more page faults, and three maintenance threads that wake where one did. The faults are gone, and the threads remain.

## Where the time goes
One sampled run of each version. They were not side by side, and the first made an update in only 84% of its steps.

| µs per step | a649edff | With the first two changes below |
|---|---|---|
| Training and encoding, of which the generated loops are about half | 1,226 | 1,139 |
| Saving, of which the write and its flush are 200 to 230 | 558 | 535 |
| Receiving | 541 | 500 |
| Selecting and sending | 416 | 381 |
| Preparing batches | 395 | 294 |
| The forecast and its publication | 426 | 330 |
| The checkpoint | 115 | 102 |
| Prefetching | | 295 |
| The loop, its sleep and the rest | 356 | 323 |
| The worker's other threads, of which a post is 95 | 312 | 270 |

An idle server took 238 µs in another run: its tick of 1 s, the check of its worker, and the poll of the configuration. Each wake-up costs 150 to 200 µs.
The kernel has 17% of a worker's time. A step thread is scheduled 4.1 times per step: once by its timer, and the others in its flush, in which this file system also writes the inode.

**The interpreter mostly waits for memory.** It had 53% of a worker's samples. Within its main loop, `perf annotate` put them directly after the loads of attributes, globals, functions and bytecode.

## Changes
| Change | Gain, µs per step | How it was measured |
|---|---|---|
| Prefetch the step's Python objects (`compiler/working_set.py`) | 195 ± 28 of 3,290; 217 ± 14 of 2,640; 234 ± 13 of 2,400 | Paired. In the last run, 75 sites shared one core. |
| Release free memory only after bulk work, and every 10 minutes | 120 of 3,920 | One side-by-side run, in which regions can differ by as much. Page faults and the release had 2.5% of the samples. |
| Check a repeated program's inputs in generated code (`compiler/input_check.py`) | 70 ± 28, 56 ± 14, 47 ± 13 | Paired |
| Recognize unchanged arrays by identity; keep the optimizer's memory view; no generator in `has_slots` | About 40 | By the samples of these functions. Not timed by itself. |

The checkpoints, frames and forecasts of four simulated schedules were bit-identical after the last two. The first two compute nothing.

**The kept heap costs 3.5 MB per site.** [An earlier trial](minute-burst.md) found no gain for it, and removed it. This round counts cores, so it is back.

### Prefetching
The interpreter takes its cache misses one after the other, while a list of addresses lets the processor overlap them, at 11 to 18 ns per line.
One profiled step gives that list: the code that ran, its globals and types, its variables and what they refer to. That is about 18,000 lines in five sections.
A recording takes 14 to 42 ms, about 15 s after the start and then about every 30 minutes. A large site records nothing.

[An earlier probe](step-profile.md) gained nothing. It lacked the attributes' storage, the dictionaries' keys, the functions and the types, and it read everything before the step. The sections matter:

| Variant, each against no prefetching in its run | Gain, µs |
|---|---|
| One section, before the step | -53 ± 47 |
| Two: before the step and after its flush | 9 ± 51, 185 ± 35, 141 ± 30, 174 ± 38 |
| Four: also before and after the update | 285 ± 38, 237 ± 28 |
| **Five: also after the member's pass** | 259 ± 28, 266 ± 45, 281 ± 38 |

It reads CPython's structs and runs a profiler inside a step. A review raised three risks:

| Risk | Guard |
|---|---|
| Another interpreter has another layout. | It runs only on 64-bit CPython 3.11, so **3.12 and later do not get this gain.** It reads only words of live objects, and never follows a pointer. A prefetch cannot fault. |
| A profiler writes `f_locals` back, which can revert another thread's write of a closure's variable. | It does not read the variables of a frame with cells. The other snapshots end with their frames. |
| The profiler's exception is raised at an arbitrary point of the step. | It catches every `Exception`, and abandons the recording. |

## Rejected
| Option | Against the chosen variant, µs | Note |
|---|---|---|
| Also prefetch a second level of attributes; modules' attributes and types' keys; both, with the allocator's pools | -30, -12, +7, each ± 45 | The further lines cost what they gain. |
| Also prefetch the 2,300 lines of machine code that `perf` had sampled | +38 ± 36 | A product could not learn those addresses either. |
| Also prefetch the member's arrays; the optimizer's; the first 2 KB of each array | +148, +137, +9, each ± 40 | The processor already prefetches them in sequence. |
| One line of each page first; a random order; each page's first line 100 lines early | +32, +16, +10, each ± 30 | We expected page walks to limit the prefetching. |
| No second read of `schedstat` after a commit of under 5 ms | About -15, by samples | It failed the test of a commit that waits for a CPU, which was worth more. |

These were not built. The gains are estimates from the samples.

| Option | Gain, µs | Why not |
|---|---|---|
| A maintenance pass every 30 s while nothing changes | 50 | A full disk, a dismissed loss and a changed clock would be noticed later. |
| No tick in a server without connections | 95 | The tick detects a pause, which orders delayed posts. A site with clients would gain nothing. |
| Check the worker in the server's tick | 20 | |
| One copy of the weights per update instead of two | 20 | The stores and the replicas rely on a subclass of `bytes`. |

## The reference load on few cores
`reference_load --https --sites N --rate 50N --connections 10N` ran with the sites on 2 cores. The host's speed changed by 30% between runs, so the intended slack of 20% was not there, and **no run held the service level.**

| | Sites | Cores without requests | Slowest site's updates, % | Neighbors used, % | p99, ms | Errors, % | MB per site |
|---|---|---|---|---|---|---|---|
| With these changes, two runs | 150 | 0.94, 1.38 | 61, 22 | 83, 65 | 2,013, 1,935 | 0.6, 0.4 | 66, 65 |
| With these changes | 120 | 0.97 | 35 | 69 | 2,137 | 0.8 | 67 |
| 0.7.0, with stalls of the disk | 120 | 1.17 | 13 | 22 | 438 | 0 | 59 |

The first three runs had the first version of the servers' pacing. In the two that were sampled, its period swung between 2 and 200 ms about every 9 s, and up to a core was idle at each peak.

## What stands in the way
- **The step.** After these changes, the generated loops take 650 µs, system calls and TLS about 750, and the prefetching 280. No other line has over 30.
  A quarter less needs fewer messages or fewer updates, which would change the results.
- **The burst.** It is 14 to 27 ms per site, and as flat: parsing 2, storing 3, screening 4.5, the features 4 and the forecasts 3, in a sampled total of 20.
  For 400 sites that is 6 to 11 core-seconds. A slack of 20% of 4.5 cores supplies 4.5 core-seconds in the 5 s that a post may take, and the allowed shedding about 2.5.
