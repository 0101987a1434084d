# Why the rewritten step was no cheaper

## Problem
After the rewrites of the wire format, the step record, the history and the blocks, the reference load on an idle machine took 3.7 ms of worker CPU per saved update,
against 3.8 for 0.6.0. The target is 2.1 ms, and 12 ms for the minute's burst. **Both are missed.** The changes below gain about 5% of a worker's CPU time, and nothing measurable in the burst.

## Method
Regions of 9 sites with 50 detectors and 3.6 neighbors ran at the same time, one per version, with `cluster up` and `feed`. Their workers sleep between steps, so their caches are cold.
The machine was busy (load averages of 40 to 400) and had no hardware counters. `experiments/step_profile/sitecustomize.py` puts a timer of thread CPU time around every function.
The timers raise the total, so figures are comparable only within one table. Unchanged parts of two regions agreed within about 3%.

## Where the time goes
One run of 120 s, before the changes below. "Before the rewrites" is the commit from which they started. It made an update in 96% of its steps.

| µs per step | Before the rewrites | After them | Roofline | Its basis |
|---|---|---|---|---|
| The member's forward and backward pass | 880 | 940 | 230 | 16.5 MFLOP and 0.6 MB ([update-cost.md](update-cost.md)) |
| The encoder's two passes | 290 | 410 | 15 | The same |
| **The optimizer** | 175 | **535** | 80 | 5 vectors of 158 KB at 10 GB/s |
| **Preparing batches** | 280 | **450** | 55 | The trunk's products. A fifth of the later figure is from the start. |
| Saving | **1,090** | 555 | 200 | The measured `pwrite` with its flush |
| Building the checkpoint | 175 | 155 | 0 | |
| Receiving | 715 | 680 | 180 | The measured system calls and TLS |
| Selecting and sending | 490 | 465 | 145 | The same |
| The forecast and its publication | 600 | 580 | 15 | The products of one trunk pass and 5 forecasts a minute |
| Posts | 120 | 130 | | |
| Maintenance, and the archive | 70 | 125 | | |
| The rest: quantization, the trainer, the loop | 885 | 1,070 | 70 | One wake-up |
| All | 5,770 | 6,095 | About 1,000 | |

So the step record saved 535 µs in the store, and spent 360 of them in the optimizer. That now rounds, copies and hashes the weights, and does so twice, since a block's terms have their own optimizer.
Batches grew through the compact history, whose values must be decoded, and through the release of free memory, after which each set of batches has 1,600 page faults.

`perf record -e cpu-clock` without the timers shows why no single change is large:

| Interpreter | NumPy | C library | Kernel | Matrix products | TLS | Other |
|---|---|---|---|---|---|---|
| 46% | 21% | 9% | 9% | 9% | 2% | 3% |

A step calls about 400 of the package's functions. Apart from the replay of compiled calls (22%), none has over 4% of the time as its own.
With evicted caches, the longest of the member's roughly 100 calls takes 4% of that pass.

| The minute's burst, ms per site | Before the rewrites | After them |
|---|---|---|
| Parsing | 3.1 | 3.0 |
| Storing | 5.2 | 5.3 |
| Screening and loading | 4.8 | 5.9, of which 2.4 check reliability |
| The rest of the post | 1.1 | 1.3 |
| Features, the trunk and typical values | 5.2 | 6.2 |
| Forecasts in the whole minute | 7.0, for 6.5 of them | 9.0, for 8.3 |
| All | 26.4 | 30.7 |

The burst has grown by a sixth. In this run 17% of the commits counted as slow, and each of those admits new inputs a second time, which added 2.1 forecasts a minute.

## Changes
Each gain is that of the named function in one run of 120 s, with the same function of the previous version beside it.

| Change | µs per step: without | With |
|---|---|---|
| The optimizer replays its update on the weights in use, instead of on a copy; constants are arrays; `argmax` replaces `max` | 453 | 377 |
| One precomputed `take` selects a chunk's returned gradients | 241 | 205 |
| Stored means are divided, instead of looked up in a table of 256 KB through 64-bit indexes | 66 | 37 |
| The compiled dequantizer expands the gradients' rows (`_train_batch` without the model) | 195 | 184 |
| A block's consecutive neighbors are selected by a slice (`_backpropagate_labels` without the member) | 86 | 71 |
| A publication's records are msgspec structs; `dtype.str` is cached | Not timed by themselves | |

Without timers, these are the CPU times of all worker threads in ms per step, over windows of 64 s. The second run swapped the two regions.

| Run | Before the rewrites | Without these changes | With them |
|---|---|---|---|
| 1 | 4.52, 4.64, 4.44 | 4.59, 4.66, 4.46 | 4.37, 4.45, 4.23 |
| 2 | | 4.59, 4.63, 4.46 | 4.38, 4.39, 4.26 |

The results are bit-identical. That was checked with a digest of all checkpoints, frames and forecasts of 4 sites over 300 steps, and of a hub with 3 blocks and 150 neighbors over 200.
A backtest on 6 days of PEMS08 printed the same JSON.

## Rejected
`experiments/step_profile/cheaper_calls.patch` has both.

| Option | Without | With | Reason |
|---|---|---|---|
| Compiled calls get zeros of their full shape and converted masks, so that NumPy builds no iterator, and are bound by `partial` | 1,157 µs | 1,133 | Half a percent of a step does not justify a rule about constants in the compiler. |
| Prepare a set in two passes of 4 batches, which halves its page faults | 324 µs | 332 | We expected a gain, since a loop with evicted caches gave 18.3 against 16.8 ms a set. |

## What is left
The gains are estimates from the tables, for a step of 4.4 ms. Together they do not reach 2.1 ms. That needs fused kernels and far fewer interpreted calls, as in the probes that repeat the network by hand.

1. **Check whether a wait for the GIL counts as a slow disk.** `_commit_steps` subtracts only the wait for a CPU. A step thread that returns from its flush behind a descheduled post would
   then read frames and forecast again, in the middle of the burst. This is a guess: it needs the reference load on an idle machine, with a count of those calls of `renew_inputs`.
2. **Move work out of the burst.** The maintenance pass follows each post by 0.5 s, with the screening report and a release of memory: about 3 ms. A set's preparation, 20 ms, falls into the burst at a tenth of the sites.
3. **Append a small site's post** as a large site's is. Merging and rewriting its chunk takes about 3 of the 5.3 ms of storing.
4. **One training embedding per batch on every edge,** with a gradient per step: 0.25 ms. It changes the results, so it needs backtests. One gradient per batch would save 0.2 ms more, but violates the service level's 90%.
5. **One optimizer for the shared weights and a lone block's terms:** 0.1 ms, and another layout of the saved state.
6. **Keep the heap of a set's preparation:** 0.1 ms, for 7 MB per site.
7. **A hub** (23 ms, target 12) has no dominant part either. In one process without sockets or a disk, and with timers, it took 19 ms: the update 5.6, received frames 4.9,
   forecasts 2.7, sent frames 2.4, and batches 1.8. The model's parts alone nearly fill the target. The changes above were not timed there.

## Second round: frames, and the cache
[late-steps.md](late-steps.md) has the burst, and refutes the first guess above.

**Prefetching gains nothing.** We expected the misses of Python's objects to be most of a cold step. `experiments/late_steps/sitecustomize.py` is a shortened form of a probe that read their cache lines in one
gather before the step, whose loads overlap. Each worker of 100 on 2 cores drew its variant at every step.

| Lines that are read first | None | 3,971, of code and functions | 6,943, with the instances |
|---|---|---|---|
| Median CPU time of 2,100 steps, µs | 3,802 | 3,807 | 3,820 |
| Of which the gather | | 89 | 138 |

So the cost follows the executed bytecodes, at about 35 ns each. A site with 4 neighbors ran 25,300 per step, of which 3,700 were for each neighbor. A hub's engine and transport run 255,000.

| Change | Bytecodes per step with 4 neighbors: before | After |
|---|---|---|
| One `unpack` decodes a frame, with a layout per combination of flags | 1,400 | 1,078 |
| The receiver's checks, without the clock monitor's empty buckets | 3,226 | 3,082 |
| Selecting messages, with precomputed slices | 2,345 | 1,785 |
| Taking and encoding frames | 3,548 | 3,335 |
| Open connections and duplicates are listed when they change | About 550 | About 270 |
| The clock slews every 4 s; context managers are classes; the readings' mark is saved when it changes | About 460 | About 70 |

The frames, checkpoints and forecasts of three simulated schedules were bit-identical after the first five changes, apart from one send time per step instead of one per frame.
Two regions of 50 sites ran at the same time on 2 cores of a busy machine, once for 60 s. The step thread took **3.86 ms per step without all six changes, and 3.69 with them.**

A large site's slices of work between steps no longer read all connections first, which took an estimated 40,000 bytecodes and 300 system calls each at 150 neighbors. That gain was not timed.

With all changes up to aab19782, `hub_edges DIR 100 detectors --duration 75` on 3 cores of a busy machine gave 19.6 ms per step. The leaves were 99.4% fresh during the change of detectors, as before.
A profile shows why: the first step of the new model prepares its batches and traces its functions before it sends any frame.

**The step is not flat, and the targets are missed.** What remains per neighbor is validation and bookkeeping that the promises need, in pieces of 30 to 260 bytecodes, and 60 µs of TLS and system calls.
A further large gain needs fewer messages: one training embedding per batch on every edge would remove about a sixth of those bytecodes, and the encoder's forward pass in 7 steps of 8.
