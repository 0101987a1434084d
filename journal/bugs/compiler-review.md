# Review of the compiler

[generated-loops.md](../generated-loops.md) has the design. No function that a site compiles was found to be miscompiled, or to access memory out of bounds.

## Faults
| Fault | Fix |
|---|---|
| All of the generator's standard output was taken for code. With a `sitecustomize` module that prints and `PYTHONUNBUFFERED=1`, that text was cached with a valid checksum and executed. Every later start of that user ended with SIGSEGV. | The generator prints the code between two markers. |
| A broken llvmlite gave two tracebacks, and `MemoryDenyWriteExecute` gave a message without a remedy. | Each error names its cause and its remedy. `cluster up` still logs its launcher's traceback before that line. |
| An integer addition to the bits of a product was fused as a float addition. No function of a site has one. | Fusion requires the product's type. |
| `np.subtract.reduce` counted its first value twice. No function of a site uses it. | Only sums, products and extremes can be reduced. |

## A test of a chaotic value
`test_queue_at_a_neighbor_raises_the_probability_before_it_arrives` required a probability above 0.4 after exactly 1,500 steps. Any change of rounding, such as another processor, draws that value again.
Each sample below changes the learning rate by another 0.01%.

| Statistic | Samples | Range | Decision |
|---|---|---|---|
| After 1,500 steps | 9 | 0.396 to 0.50 | One sample failed. |
| After 1,000 steps | 6 | 0.52 to 0.61 | Rejected, since it selects a favorable step. |
| After 4,000 steps | 6 | 0.63 to 0.78 | Rejected, since it allows more training, and takes 18 s. |
| The mean after 1,000, 1,250, 1,500, 1,750 and 2,000 steps | 12 | 0.48 to 0.52 | Chosen, with a limit of 0.45. Both upper limits apply at each of those steps. |

The queue in that test always arrives, so a probability of 0.5 is too low. It is 0.02 without the neighbor, and rises with more training.

To find similar tests, pytest's `pytest_assertion_pass` hook recorded both sides of each inequality in the tests that train a model, with Adam's decays changed by a few millionths.
The next smallest margin is that of `test_neighbor_lowers_the_error_during_a_feed_outage`: 0.757 to 0.816 in 15 samples, against a limit of 0.85.
The tests of model/, engine/, history/, evaluation/ and simulation/ pass with the loops for AVX with FMA, and with those for SSE4.1, each with NumPy and OpenBLAS limited to match.
In the second run, the child processes of the backtests still used the loops with FMA.

## Checks that found nothing
| Check | Result |
|---|---|
| 19,600 random programs on up to 5 axes, with sizes from 0, reversed and broadcast views, in-place operations and NaN. They ran for the three x86 targets, and with arm64's tile size. Each input, output and workspace adjoined an inaccessible page, and outputs and workspaces started as NaN. | All equal NumPy exactly. |
| The model's and the reliability check's own functions between such pages, against NumPy, at sites of 1 to 130 detectors with 0 to 2 neighbors | They differ by at most 4e-6 of an array's largest value (of at least 1, for the features). The optimizer's results are identical. |
| Repeated kills of the workers of four sites, of which one had three replicas and two came from 0.6.0, and of a site of one detector. The package was installed from a wheel with NumPy 2.1.0, and the cache was deleted while the sites ran. | Each of 116 restored weight vectors had the hash of one that had been in use. |
| 100 processes that start at once on 3 cores, with an empty cache | One generated the code. |
| No usable home directory; a cache file that is cut short by a limit on its size | The code is generated again. |

The cache's key covers the generator's source and the processor's features, but not llvmlite's version. The code calls no library, so it stays valid when llvmlite changes.
The systemd unit was read, but not run. Nothing was run on arm64.

## Memory for programs
A function keeps at most 1,024 programs, but `shared_functions` never drops a function, and the member and the optimizer have their own for each shape of a block.
Each new shape therefore keeps about 300 KB until the worker restarts, after which [the cache](burst-review.md#traces-at-a-start) drops it. It also adds 3 ms to every export of the programs.
That was measured on blocks of 40 to 45 detectors. It would matter only at a large site whose blocks go through hundreds of shapes, which was not run.

It now keeps the 512 most recently requested functions with parameters, which are about 128 shapes. A block that uses a dropped one keeps it, but its programs are traced again at the next start.

## Programs of a release that changed during a start
A second reader reproduced it: if files are installed between a starting site's imports and `pin_release`, the traces of the old code were saved under the new files' key, and gave wrong values after every restart.
`pin_release` now lists the files that have changed since the import, and such a process uses a random key.

The history files' key had the same race, which `tests/worker/test_history_key.py` reproduced. It is now random too, if one of the files that it covers has changed, and the builder processes get it from their worker.
Those run the pinned files, so until its restart such a site may serve blocks that either release has screened. Its next start builds them all again.

A change between the imports of `compiler.loops` and `release` was not noticed either. The time is now taken in the package's `__init__.py`, before any other module is read, and on the coarse clock that stamps the files.
