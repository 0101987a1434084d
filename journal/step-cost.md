# The CPU time of a step, second round

## Problem
A saved update cost 3.7 to 4.3 ms in release 0.4.0, and the target is 2.5. **It is missed:** the gains below add up to about
0.55 ms, and halving the disk writes and the larger network took about as much back.

## Method
`experiments/step_cost/compare.py` runs one fed region of 64 sites per variant, all at once on the same 4 cores of a busy Zen 5
VM, for a minute. It counts the scheduler's CPU time of all threads of servers and workers. Three equal variants agreed within
0.02 ms. Rows are single runs, and comparable only within the row: 0.4.0 took from 4.4 to 9 ms, depending on the other cores' work.

| Change | Without, ms | With | Decision |
|---|---|---|---|
| Two processes and cached publications, against 0.4.0 | 4.43 | 4.22 | |
| Replay the member's NumPy calls (`model/replay.py`) | 4.24 | 3.99 | Kept; it had 2.5 points more updates too |
| Serving weights change every 512 updates, not 64 | 3.99 | 3.94 | Kept: 6 forecasts a minute instead of 13, in the simulator |
| Weights as deltas ([step-log.md](step-log.md)) | 3.94 | 4.32 | Kept for the disk: 148 KB per step against 75 |
| Replay the encoder's backward pass; no `dataclasses.replace` | 7.46 | 7.20 | Kept; the host was saturated |
| mypyc on 17 modules of `engine`, `protocol` and `transport` | 4.32 | 4.25 | Rejected: 2% for a compiler and a second build |
| OpenBLAS's AVX-512 kernels, where the environment had forced AVX2 | 4.07 | 3.97 | Already the default |
| CPython 3.11 built with PGO and LTO, and 3.14 likewise (conda-forge) | about 4.2, in other runs | 3.71, 3.70 | The build matters, and the version does not |

## What remains
Thread CPU time per step in µs, with timers (`experiments/step_cost/sitecustomize.py`), before the encoder's replay and the new network:

| Member | Encoder, both passes | Batches | Optimizer | Quantization and glue | Delta | Other saving | Receive | Send | Publish | Wake-ups and the rest | Other threads |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 770 | 330 | 150 | 110 | 420 | 300 | 520 | 570 | 360 | 320 | 290 | 210 |

The member's matrix products alone take 290 µs with AVX2, and the kernel has 15% of the total. Those, the optimizer and the delta
are a floor of about 1.3 ms. The rest is Python and NumPy code that runs once per step with cold caches, and no function of it has 3%.

We expected the interpreter's dispatch to be the cost, since `libpython` had 49% of the samples. But compiling it away gained 2%. What did
gain was to touch less: a replay runs 80 calls and no other code, on 420 KB that later calls reuse. So we did not rewrite the transport's
loops to handle all neighbors at once. Its system calls are already one `recv`, one `getsockopt` and one `send` per neighbor, with two
wake-ups per step. The archive takes 30 µs per step, and was left.

A site computes one feature pass and about 6 forecasts per interval, against a target of 2: its readings cost a joint and a local one, and each
step in which neighbors' embeddings change costs one more. [overload-control.md](overload-control.md) has the failed attempt to merge those.

## Steps of 1 s
| | 0.5 s | 1 s |
|---|---|---|
| CPU time per second and site, ms (saturated host, 77 and 82% of updates) | 15.7 | 9.0 |
| Disk writes, KB/s | 118 | 58 |
| Neighbors used and gradients applied at 0.3 s of delay, % (`experiments/slow_links.py`) | 93.5, 58 | 100, 99.9 |
| The same at 0.6 s | 54, 33 | 96, 59 |

The rate of learning follows the data and not the steps. With 0.4.0's network, one day of PEMS08 at two sites and one update a second had an MAE of 16.11,
against 16.09 to 16.13 for 1,000 to 13,000 updates (`benchmarks/all_day_training.py`). That run also had the less frequent serving weights. The one at two
updates a second did not finish. So 1 s is cheaper and suits slow links, with no sign of a loss. It halves the fresh training rows, lets an input be
4 s old, and leaves less of the 2 s in which a reading must be served. The default stays at 0.5 s until the fault tests and the service level have run with 1 s.
