# The model's share of a saved update

## Problem
Of the 4 ms in [step-cost.md](step-cost.md), about 2.2 were the model, quantization, the packing of its state and the weights' delta.
We aimed for 1.2 ms. **That is missed:** the changes below gain 11 to 14%. Three runs gave 2,420, 2,436 and 2,338 µs before them,
and 2,098, 2,165 and 2,013 after. In one run of `experiments/step_cost/compare.py` with 20 sites per variant, on cores that also
ran tests, the whole step fell from 4.91 to 4.54 ms, with 75 and 76 KB written.

## Method
`experiments/update_cost/cold_update.py` runs 32 processes per variant, all at once on the same 4 cores of a busy Zen 4 VM. Each is a site
with 50 detectors and 6 neighbors that receives its own messages and sleeps between steps. Figures are thread CPU time in µs per step, from
single runs, and are comparable only within a row. Equal variants agreed within 1% in one run, and equal parts differed by 5% in another.

Evicting the caches inside one process is no substitute. It gave the member's replay 390 µs, where many processes gave 750, though not at the same time.

## Changes
| Change | Measured part | Without | With |
|---|---|---|---|
| Replay the encoder's forward pass and the screening too; omit unused calls and copies; compute in place in one workspace; avoid `a @ b.T` | All | 2,604 | 2,388 |
| Replay quantization and its inverse, and derive sample origins only if they may differ | All | 2,388 | 2,376 |
| Checkpoints share the serving weights and correlations as immutable bytes | Packing | 85 | 70 |
| Adam works in the gradient's buffer | Optimizer | 132 | 117 |
| The delta takes its bytes from offset views, without shifts | Delta | 352 | 337 |
| A replay's equal views share one object | All | 2,108 | 2,088 |
| Fewer Python objects and lookups in the trainer | All | 1,930 | 1,911 |
| The same | A step without an update | 60 | 44 |
| Prepare only the batches that recent steps used, at 1 update in 12 steps | Batches | 261 | 100 |
| The same, at 4 updates in 12 steps | Batches | 267 | 258 |

The parts of the first row were not timed separately. With warm caches, OpenBLAS took 37 µs for `a @ b.T` at 64 x 100 x 108, and 24 for `a @ b`
after a transposing copy of about 6. A site that keeps every third batch still uses all 8 of a set, because 3 and 8 are coprime.

A test on random programs found an error in the first in-place rule, which gave a concatenation the smaller buffer of one of its inputs.

## Rejected
| Option | Measured part | Without | With | Reason |
|---|---|---|---|---|
| A delta without a compressor (`tiered_delta.py`) | Delta | 336 | 195 | It has 64 KB instead of 55, so disk writes would exceed half of 0.4.0's. |
| A delta bias of `0x808080` | Delta | 336 | 300 | It also saves 1.3 KB, but changes two stored formats for a gain near the noise. |
| Prepare 4 batches at once, or 2, instead of 8 | Batches | 279 | 288, 367 | The bursts are shorter, but cost more in total. |
| Huge pages for weights, moments and workspace | All | 2,262 | 2,280 | We expected TLB misses to matter, and found no gain. |
| Compare with a scalar in the ReLU's gradient | Member | 822 | 824 | It gains 2 µs per call only with warm caches. |
| OpenBLAS's AVX2 kernels | All | 2,262 | 2,534 | |

Logging an update's inputs and repeating it at a restart was rejected on paper: another processor or BLAS would restore other bits.
A library that runs the whole graph in one call was not measured.

## Accuracy
Other matrix kernels add in another order, so training is not bit-identical to before. These are backtests of `joint` on the middle span,
interleaved, with seed 0. They ran before the last two changes of the table, which alter no arithmetic of a site that sheds nothing.

| MAE: all / outage; calibration error of onsets in points | PEMS08 | METR-LA |
|---|---|---|
| Before | 15.85 / 20.03; 0.7 | 2.811 / 3.182; 1.7 |
| **After** | 15.86 / 20.05; 1.2 | 2.810 / 3.180; 2.5 |
| Not shipped: each Adam step rounded to 8 bits (`int8_steps.patch`) | 15.86 / 20.04; 0.9 | 2.811 / 3.180; 3.9 |

The calibration error rose in both later rows, and one seed cannot tell whether that is noise. With 8-bit steps, the log could hold the step's
33 KB and need no delta coder. That storage was not built, because the disk target is to be met at full precision.

## What remains
From one run with a timer around every call, whose total was 2,236 µs. The roofline uses the best rate that OpenBLAS reached on this core,
105 GFLOP/s, and an assumed 10 GB/s from memory.

| Part | µs | Roofline | Its basis |
|---|---|---|---|
| Member: matrix products | 390 | 160 | 16.5 MFLOP; their shapes reach 60 GFLOP/s with warm caches |
| Member: 75 other calls, and copies of inputs | 360 | 60 | 0.6 MB |
| Member: attention once in 16 updates, and Python | 80 | 10 | |
| Batches | 275 | 55 | 370 MFLOP of the trunk per 64 steps; over a third of the time reads features |
| Encoder, both passes | 180 | 15 | 46 calls on 0.15 MB |
| Optimizer | 130 | 50 | 4 vectors of 132 KB |
| Quantization and its inverse | 95 | 2 | 15 calls |
| Python of the trainer and the model, and the timers | 300 | | It also pays for the cold interpreter, which a site's other code shares. |
| Packing | 75 | 15 | One copy of the weights |
| Delta | 350 | 180 | 3 vectors, and 140 µs of zstd with warm caches |

The rooflines add up to about 0.55 ms. A NumPy call costs 2 to 10 µs here even on a few hundred values, and an update has about 180.
Closing the gap needs fused kernels, which NumPy lacks, or less precise updates. [generated-loops.md](generated-loops.md) continues from here.
