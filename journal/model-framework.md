# One network, derived gradients, and a step no dearer than before

## Problem

Release 0.3.0 had a hand-written backward pass over aliased buffers. The pretrained model needs the
same network in two places, with gradients for different subsets of its weights. The limits: a step
costs no more CPU than 0.3.0's, a site stays under 100 MB, and it serves within 5 s.

## Deriving the gradients

`experiments/gradient_libraries.py` runs the production `forecast_values` (online member, 2 rows of 50
detectors, 96 slots) under three tools, with caches evicted before each pass. Three alternating runs
on a busy Zen 5 VM:

| | Cold pass, ms | Added private memory | Start |
|---|---|---|---|
| **Our tape** (`model/autodiff.py`, 170 lines) | 0.74, 0.94, 0.56 | 0 MB | 0 s |
| autograd | 2.20, 1.99, 2.84 | 3 MB | 0.06 s |
| JAX, compiled, no compilation cache | 1.06, 0.66, 1.12 | 250 MB | 3.3-5.3 s |

JAX fails the memory limit and gains nothing cold. autograd triples the pass. PyTorch and ONNX Runtime
were not tried. We would have preferred a library; the tape supports 14 operations and is checked
against finite differences of a three-site region. Because it uses NumPy's dispatch protocols, the
network is plain NumPy, and inference pays nothing for it.

Pretraining uses the same code in 6 processes with shared memory. It reaches only about 100,000
detector-rows per second, half of what one process alone suggests: the processes wait for each other
and share the cache. A GPU would remove that limit, and the tape is no obstacle (the function ran
unchanged under JAX).

## Step cost

`benchmarks/model_step.py`, ms per step, on cores that other work shared; 0.3.0 took 1.3-1.7 beside it.

| Change | ms |
|---|---|
| First version: 2 rows, everything per step | 3.7 |
| Features of 8 steps at once; attention once per 16 updates; the online member loses the matching head and the interval (made together) | 1.8 quiet, 2.4 busy (0.3.0: 1.7) |
| A live site uses each batch 8 times; operators skip NumPy's dispatch | 1.3-1.5 (0.3.0: 1.6-1.7) |

The cost follows the number of NumPy calls, not the arithmetic. Two wrong guesses: preparing 16 rows at
once made the features only 1.5 times cheaper, because the arrays left the L2 cache; pooling the columns
before comparing days halved that part again. And `np.maximum(x, 0)` is 3 times slower than the maximum
with a row of zeros.

Reuse costs a live site nothing: it still draws 43,000 fresh rows a day from a window of 8,000 distinct
5-minute samples. Eight uses at the full rate would act as one at eight times the rate, which is 1-2%
worse (model-pretraining.md), so the rate, the average and the correlations count a batch once. A
replay, and so the backtest, has few updates per sample and does not reuse.

OpenBLAS 0.3.31 picks its Haswell kernels on this processor (family 26). `OPENBLAS_CORETYPE=SkylakeX`
took a 128 x 128 product from 50 to 30 us and a pretraining batch from 31 to 21 ms. On the site's step
it gave 1.26 and 1.51 ms against 1.77 and 1.47, which is within the noise.
