# Generated loops instead of NumPy's calls

## Problem
An update replayed about 180 NumPy calls, and with cold caches each cost several times its arithmetic ([update-cost.md](update-cost.md)).
Rewrites of those calls were exhausted ([step-profile.md](step-profile.md)). We aimed to cut the model's share of a step from 1.8 to 0.8 ms, or by 55%.
**That is missed:** it fell by 26 to 30%. A large site's update takes half the time.

## Design
| Option | Decision |
|---|---|
| Compile each plan with its shapes, and fuse its loops | Rejected on paper. The 400 sites and a hub's 170 blocks nearly all differ in shape, and our few loops alone take LLVM 1 s. The replay would have to stay as a second path, with a switch at an unpredictable step. |
| numba | Rejected on paper. Its cached code needs numba and LLVM in the process, which added 129 MB in an earlier probe. |
| Call NumPy's OpenBLAS from generated code | Rejected on paper. Its symbols differ between NumPy's builds. Our own loop reaches the same rate, and needs no packing. |
| **Generate a fixed set of loops that read their sizes and strides from a table** | Chosen. A trace becomes that table, and one foreign call runs it. |

The loops are about 40 KB of code, the same for every site, so a machine generates them once and the replay could be deleted. The network and its derived backward pass are still written once.
Arguments are passed by reference, so that a block of a large site keeps its program while it releases its attention. Before, such blocks were not compiled at all.

The code needs no linker, since its constants are assembled into its own section. A site copies it into anonymous memory, so neither a `noexec` mount nor a truncated cache file affects a running site.
The weights in use stay exactly restorable: the optimizer compiles the same `_add_levels` that a store runs in NumPy, and its multiplication and addition are separate loops.

The price is llvmlite, which takes 173 MB of disk, and 50 ms more CPU time at a site's start (0.05 to 0.07 s before, 0.09 to 0.13 s after, for the first forecast and 18 updates).
The first 128 steps of 5,000 detectors take 1.2 s more for the members' traces.

## Method
`python -m benchmarks.cold_update` ran 24 or 32 processes per variant, all at once on 3 cores of an Intel Xeon VM (family 6, model 207) with load averages of 100 to 200.
Figures are µs of thread CPU time per step, and comparable only within a row. Equal variants differed by up to 3%.

| Change | Part | Without | With |
|---|---|---|---|
| The loops, with the attention, the optimizer and the trunk compiled too | All, with timers | 2,321 | 1,807 |
| | The member | 878 | 516 |
| | The encoder's two passes | 245 | 133 |
| | The optimizers | 363 | 363 |
| | The trunk | 131 | 122 |
| One call per optimizer on aligned vectors; products add to the gradient; fewer arrays in the trainer (made together) | All | 1,657 | 1,498 |
| A workspace per thread, so that a call can release the GIL | All | 1,632 | 1,627 |
| Prepare 4 batches at once instead of 8, which halves a burst of 20 ms and lowers the peak memory by 4 MB | Batches, in two runs | 361, 398 | 382, 420 |
| All but the last of these, and compiled features, in two runs | All | 2,294, 2,162 | 1,594, 1,533 |
| All of these, with the other changes of the model up to the pools of detectors, in three runs | All | 1,988, 2,125, 2,161 | 1,447, 1,575, 1,588 |
| | Batches | 293, 294, 325 | 311, 339, 348 |

So a small site's batches are no cheaper than before. We expected the optimizers to gain from the first change.
They did not, since their time was in rounding, replaying, copying and hashing the weights, and not in Adam.

With warm caches, the member's pass took 275 µs in the first version. A loop that transposes in tiles brought it to 199, which also made a rule for swapping a product's factors unnecessary.

| A site of 5,000 detectors, ms per step, two windows | Before | After |
|---|---|---|
| Training | 16.0, 16.9 | 8.2, 9.0 |
| Encoding | 1.4, 1.4 | 0.7, 0.8 |
| Preparing batches, with compiled features | 26.9, 28.2 | 22.1, 23.6 |

That is `experiments/generated_loops/large_site.py`, in one process per version.

## Rejected
| Option | Part | Without | With | Reason |
|---|---|---|---|---|
| A product prefetches its next weights; and its addend too | The member's loops | 356 | 370; 384 | We took the cold data for the main cost. An immediate second run took 311 µs where the first took 402. |
| Adam in chunks of 2,048 values, as a substitute for fusing its loops | All | 1,594, 1,533 | 1,565, 1,559 | No gain |
| Cheaper keys of the programs: flat; only their hash | All | 1,627 | 1,597; 1,612 | Within the noise |
| No check of the inputs, as a bound on checking them in generated code | All | 1,594, 1,533 | 1,509, 1,491 | At most 4%, for a dependence on five more fields of NumPy's struct |
| Prepare 2 batches at once, or 1, instead of 8 | Batches | 315 | 389, 487 | The bursts are shorter, and 2 needs 6 MB less at its peak, but the total grows. |
| Adam zeroes the gradient while it is cached | The update | 1,280, 1,381 | 1,265, 1,360 | Within the noise |

## Accuracy
Sums are added in another order, and `exp`, `tanh` and `log` are within four roundings of the exact value, so training is not bit-identical to before.
The attention's backward pass now repeats its forward pass, with weights that are up to 16 updates newer.
`experiments/generated_loops/backtest_errors.py` ran the joint backtest on the middle span, with the first 2 of the `interleaved` sites and seed 1. The limits are 0.1% overall, and 0.3% in outages.

| Mean absolute error: overall / in outages | PEMS08 | METR-LA | PEMS04 |
|---|---|---|---|
| Before (4444bc7d) | 12.941 / 16.843 | 2.7666 / 3.4688 | 18.499 / 20.885 |
| The loops (1fc95072) | 12.942 / 16.838 | 2.7664 / 3.4731 | 18.500 / 20.891 |
| Also one call per optimizer, and compiled features and forecasts (13b80a79) | 12.945 / 16.880 | 2.7671 / 3.4693 | 18.499 / 20.884 |

The largest changes are 0.03% overall and 0.22% in outages. One seed does not resolve the latter ([step-record.md](step-record.md)).

## Faults that tests and reviews found
- The property test on random programs found that `take` read its input from the buffer for broadcasts.
- A tile that overlaps its neighbor is harmless for a product, but would add twice to an addend that is also the output. So the last tiles are split differently.
- The first version kept the GIL, so that all threads could share one workspace. A thread that screens would then keep a step waiting for a switch interval of 25 ms.
- The first cache was read under its lock, so a paused site could have blocked the start of another.
- `test_queue_at_a_neighbor_raises_the_probability_before_it_arrives` failed at one intermediate commit, with 0.38 against its limit of 0.4. The value is chaotic.
  With learning rates that differ by 0.01% each, the code before the loops gives 0.52, 0.51, 0.45, 0.45 and 0.37, and that commit 0.39, 0.38, 0.50, 0.50 and 0.50.
  After 40 updates, the two versions' changes of the weights differ by 0.013%. The test now takes [a mean over several steps](bugs/compiler-review.md#a-test-of-a-chaotic-value).

The tests run the loops for AVX-512, for AVX with FMA and for SSE4.1, where the processor has them. For arm64, `test_loops.py` and `test_executor.py` passed under QEMU, with that platform's
Python, NumPy and llvmlite. Its speed is unmeasured.

## What remains
Of 1,530 µs, by samples of a profiling timer:

| Part | µs | Note |
|---|---|---|
| The member's loops | 370 | Their best time is 170 to 200, of which 150 are products at 100 to 130 GFLOP/s. The trunk's loops, which cold caches do not slow, also took 1.7 times their best on this busy machine. |
| The trunk's loops | 110 | Its products reach 125 to 145 GFLOP/s, as OpenBLAS's do. |
| Adam's loops | 110 | 0.6 MB of cold memory |
| The other loops of an update | 85 | |
| The rest of preparing batches | 210 | The features' loops 40, reading the history 40, scheduling 25 |
| Six calls of `CompiledFunction.run` | 120 | 51 inputs |
| Copying and hashing the weights for the checkpoint | 80 | A subclass of `bytes` is copied twice. |
| The trainer and the model in Python, and the timers | 445 | No line has over 25. |

One traced function for a whole update might save 150 µs more, but only for a site of one block, so it would be a second path.
