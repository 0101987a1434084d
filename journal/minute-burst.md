# The minute's readings

## The freshness probe

**Problem.** In a benchmark at 21:30 UTC the probe timed out in every run, for 0.4.0 too.

It corrected 15 readings of one detector to its forecast plus 40, and waited for any change of 1. On an idle region at
midnight, where a forecast is 1 to 3 vehicles, 51 of 60 such detectors were flagged `implausible` and kept their forecast: one
detector jumped 15 to 50 times within a minute, with its speed and its linked detectors unchanged. That is what
`find_excess` is for, so screening stayed. The probe could also pass on the next minute's ordinary change.

The probe now posts a ramp of 15 readings and 15 at the level, the last for the current interval. It waits for a forecast whose
`latest_reading` is that interval and which has moved by 1 in the posted direction.
With time zones that put 12 sites at 0, 3, 6, 8, 12, 18 and 21 o'clock, and 72 detectors each, every forecast moved by 2 or more.
A threshold of a tenth of the posted change failed on 1 of those 504, at 18:00. 0.4.0 followed by at least 0.44 of the change.
A first version posted the interval that is current 10 s later, and failed in the last 10 s of a minute: a site rejects the future.

## The burst

**Problem.** The feed posts to 400 sites within 2 s, and each post cost about 21 ms of CPU until it was in the forecasts. The aim
was 7 ms. It was missed: without contention, the changes below save 1 to 2 ms.

Live figures are from two regions of 40 sites that ran at the same time on the same cores of a busy host
(`experiments/step_cost/compare.py` with `experiments/minute_cost/` on the path), one run each.

| Change | Figure | Before | After |
|---|---|---|---|
| A long GIL switch interval; 80 sites saturate one core | Context switches per step | 35.3 | 5.9 |
| | CPU per step, ms | 4.47 | 4.16 |
| A recent post is loaded by the thread that stored it | Call and loading threads, ms a minute | 9.4 | 8.8 |
| Its counters travel with the reply | Channel thread | 0.74 | 0.56 |
| Maintenance polls every 10 s, not 5 | Its thread; building the status | 6.8; 2.7 | 4.0; 1.7 |

A thread that waits for the GIL wakes at every switch interval. On a saturated host the holder waits for a CPU for long,
so 0.5 ms made work from overload. An earlier trial on separate cores had hidden that in the host's noise. The probe
used 100 ms; the code has 25, which bounds the delay behind a job that is not marked as long, and was not measured under saturation.

`experiments/minute_cost/cold_minutes.py` posts 400 minutes with evicted caches. Rewriting an hour of means only if a late reading
has or had a cause, vectorized `fmax`, and fewer copies in windows and quantiles took it from 11.9 to 11.3 ms on one site and from 12.6 to
11.8 on another, with equal digests. They were not timed separately. What remains, in ms:

| Parse | Store | Load | Typical values, features, trunk | Each forecast | Report | Baselines, mid-interval |
|---|---|---|---|---|---|---|
| 1.8 | 0.8 | 1.8 | 3.6-4.0 | 1.0-1.2 | 0.3-0.6 | 0.8 |

The profile below these is flat: cold interpreter and NumPy code on arrays of 50 values. A live load cost 4.7 ms, and the difference
is unexplained.

### Not built
- **Two forecasts per interval.** There is one feature pass, but 5.1 forecasts. Holding a neighbor's older embedding until all have
  changed spends the 3 steps of allowed staleness just when steps are late. Sending new embeddings in one agreed step makes
  forecasts use older readings for several seconds of each minute.
- **Typical values computed ahead,** and shared with the archive's baseline: 0.7 ms, for a second notion of the history's version.
- **A parser for plain JSON** would be a second copy of the validation rules.

### The first 8 minutes of a UTC day
A late reading of yesterday summarizes that day again and rebuilds the reference. A load then cost 14 ms, not 4.7. Leaving the last 16
rows out of a day's summary would avoid that, but changes the masks slightly.

## The burst in 0.7.0

**Problem.** The target is 12 ms per site. **It is missed:** the changes below take the worker from 25.5 to 17.2 ms (4 minutes), and from 24.6 to 15.9 ms in 8 minutes of a version that released less memory.

**Method.** `python -m benchmarks.minute_burst` ran the old and the new code at the same time, with 50 sites on one core each, on a busy machine. Single minutes vary by 5 ms, because
the preparation of batches falls into some of them. `experiments/burst_parts/` adds timers to a few functions. Timers on every function, as in [step-profile.md](step-profile.md), had given 31 ms for the same old code.

Two properties of the synthetic feed decide the cost, and the earlier probes lacked them. It delivers 5% of the readings up to 8 minutes late, so nearly every post writes into old rows and rescreens about 20 of them.
And it spells a zero as a string, so the [typed decoder](typed-decoder.md) declined its posts at night.

| Part, ms per site in the burst | Before | After | Change |
|---|---|---|---|
| Parsing | 2.7 | 1.6 | The typed decoder takes the feed's literal zero. |
| Storing | 2.8 | 1.7 | If the merge has gained one reading for each posted cell, the post is an addition. That replaces four passes that aligned, compared and counted the cells. |
| Screening | 4.8 | 4.2 | The reliability check is compiled, in groups of 6 bins. New rules were added meanwhile. |
| Features and the trunk | 4.4 | 3.5 | Both are compiled, and the levels keep a summary of their old samples. About 0.4 ms are page faults. |
| Typical values | 1.0 | 0.1 | They are kept by end time, and the maintenance computes those of the next origin. |
| Forecasts, about 4 | 5.1 | 3.2 | Compiled |
| Maintenance and the status | 2.3 | -0.4 | The worker's own commits no longer wake that thread, and its periodic pass avoids the 5 s after a post. |
| The rest of the post, and the channel | 1.6 | 1.5 | |

With evicted caches in one process, a post with three forecasts went from 68,000 to 48,000 bytecodes. The store's records, the replies, the flags and the typical values have equal digests over 60 minutes.
The forecasts differ by at most 5e-6 vehicles. The causes of 28 days are equal. One input of the reliability network is a ratio of rounding errors when all counts are 0, and differed in 1 of 868,000 cells.

**Page faults** cost 2.3 µs each on this VM. A release of free memory at every maintenance pass caused 3,500 of them a minute, 150 in the burst. Releasing only after 4 MB of new pages left 100 faults a minute.
But it kept 1.5 to 2.4 MB more per site, and a minute took 395 to 399 ms either way, so it was removed again.

**Traces.** Each shape of a compiled function costs a trace at every start: about 30 ms for the features, 12 ms for the forecast and 35 ms for the reliability check. The blocks of a large site have up to 80 widths,
so the features and the check pad theirs to a multiple of 16. The forecast cannot, since its attention mixes the columns. With those of the trunk and the update,
a restarted worker needs 0.29 to 0.33 CPU seconds until it is joint, instead of 0.18 to 0.22 (`benchmarks.worker_restart`, 25 sites on one core). [A cache of the traced programs](bugs/burst-review.md#traces-at-a-start) has removed that.

**A race that this exposed.** A maintenance pass between the commit of a post of several days and its screening found a block whose readings were older than the window, and built it again.
The rebuild did not know that the feed was in a wrong unit, which then became normal. An end-to-end test failed once. Only a block that awaits nothing now counts as silent.

The pass after each commit had also hidden a gap: an old post that a concurrent live one overtook counted as loaded. Its thread now requests a pass unless the loader has its version.

### The first screening
| CPU seconds for 28 days, two alternating runs | Before | After |
|---|---|---|
| 50 detectors, flows | 1.42, 1.38 | 1.27, 1.09 |
| 120 detectors, three quantities, a third dead | 4.06, 3.75 | 3.48, 3.31 |

The aim was to return to 0.6 s, the cost without the reliability check. That is out of reach: its network alone needs 8 GFLOP for 50 detectors, which take 0.2 s, and its features as long. The rest is flat.
Besides the compiled check, three things gained: `Cause` is no `IntEnum` (66 against 5 µs per comparison of 120,000 causes), `mask_values` avoids a masked copy beside dead detectors (370 against 80 µs),
and `accumulate_rows` advances many rows together. Only judging fewer days would gain much more, and results would then depend on when a site was started.

### Not built
The gains are estimates from the profile.

| Option | Gain, ms | Why not |
|---|---|---|
| Appendices for small chunks | Under 0.5 | With late readings each post must read the overlapping appendices, and all sites would merge them in the same minute. |
| Keep the part of a forecast that no neighbor affects | 0.4 to 0.7 | It is 23% of the products, or 42% with a split weight matrix. A hub would keep 60 MB for it. |
| Keep an envelope check whose hour is unchanged | 0.2 | It needs a second notion of what has changed. |
| Read the next origin's earlier days ahead | 0.3 | It adds to the total, and 160 KB per block. |
| Compile the rules for single detectors | 0.5 | They need integers, and running sums over a varying number of rows. |
| Fill the free slots of Python's allocator before the fork | | Measured: no change of the private memory. A server allocates 0.5 MB, and copies 12 MB by reference counts and specialized bytecode. |

No line of the remaining Python takes over 0.2 ms. Reaching 12 ms needs several of these together with fewer forecasts per minute.

## Start and memory
One process on a busy host, in ms: configuration 5, stores 10, allocation 21, load 85, model 11, first forecast 5, first batches 30.
Without `screening.msgpack`, as in a new region, the load takes 480.

The temporaries of a set of batches stay in the heap. With `PREPARED_SAMPLE_COUNT` 800, 400 and 200 they took 10.3, 5.4 and 3.0 MB, and a
set took 19, 21 and 26 ms. It stayed at 800. The imported modules take 32 MB, which only the sites of one launcher share: the
likely cause of the higher PSS of restarted sites.

A worker starts with the weight of a running one, which would explain 30 s on saturated cores. `experiments/start_weight.patch` starts
it at nice 10. With 40 sites and 9,000 requests/s on one core, 4 killed sites did not all serve within 30 s, with or without it.
The core was too overloaded to tell the two apart, so it was not shipped.
