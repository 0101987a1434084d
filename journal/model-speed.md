# Model compute

This entry describes release 0.3.0; model-pretraining.md has the present design.

Harnesses and noise level: [model-inputs.md](model-inputs.md). Times are from
`benchmarks/model_step.py` on one core of a busy 32-core AMD EPYC (Zen 5) VM, and vary by 20% or
more between runs.

## Problem

The model at tag `baseline` took three quarters of a site's CPU. We had estimated 1.4 ms from its
matrix products and measured 3-6 ms. Gathering and normalizing the inputs cost almost as much as
the network, and several hundred small NumPy calls have a fixed cost.

## Changes

| | Time against `baseline` in alternating runs | Accuracy |
|---|---|---|
| Analog days, fusion stage, batch 16 | 71, 78, 74% | |
| Batch 12 | 60, 69, 57% | |
| Batch 8 | 48, 52, 52% | equal to batch 16 per sample (2.889 against 2.890); 0.5-0.7% worse per update |
| + labels and inputs in one gather, attention reused for 8 updates, forecast cached | 41, 36, 40% | not isolated |
| Shipped, with realistic forecast cache misses in the benchmark | 38, 59, 47% | |

Batch size is nearly free for a live site, which has 250 times the updates that it may spend. The
backtest pays with twice the updates. What remains is about 35 MFLOP, or 0.4 ms at the measured 80
GFLOP/s, in a step of 1.9 ms. The rest is call overhead, elementwise passes and gathers.

Checkpoints omit the Adam moments, which halves them to 122 KB. Restarting every 2,000 updates gave
2.890 and 12.74, against 2.890 and 12.76 without restarts.

## Trade-offs

Each is a patch in `experiments/model_variants.py`.

| | Encoder forward and backward | Whole step, ms | Peak RSS | METR-LA (backtest) |
|---|---|---|---|---|
| **Shipped**: separate encoder, activations stashed | 66 us | 1.94, 1.65, 1.84 | 74 MB | 2.8601 |
| Activations recomputed with the current weights | 100 us | 1.68, 1.72, 1.61 | 73 MB | 2.8596 |
| Input layer shared with the head, so own and returned gradients merge in its weights | 93 us | 1.93, 2.01, 1.63 | 74 MB | 2.8588 |
| Numba for averaging, analog matching and the ReLU gradient | | 1.70, 1.69, 1.44 | 226 MB | not run |

The whole-step times cannot resolve the encoder variants, hence the isolated figure (best of 50).
The stash saves 34 us for about 100 KB. Sharing gains no accuracy (12.795 against 12.801 on PEMS08)
and would let a neighbor's gradients reach the site's own forecast. That patch still runs two
backward passes; fusing them could save at most the encoder's 66 us. Numba saves about a tenth of
the step and costs 150 MB of RSS, against a limit of 60 MB per site.

## Reading batches ahead

Most of the cost of gathering a batch is per call, so commit 4e4b3a6 reads 4 batches at once. It also
backpropagates the attention softmax once per 8 updates. These were not timed separately. Alternating
runs on a busy Zen 4 VM, in ms per step:

| | Before | After |
|---|---|---|
| Warm caches | 3.14, 2.58, 2.34 | 1.88, 1.84, 2.58 |
| `--cold` | 3.39, 3.26, 3.70 | 2.48, 2.67, 2.49 |

The backtest of the middle 20% gave 12.744 against 12.770 on PEMS08 and 2.854 against 2.857 on METR-LA,
with that commit's other changes.
