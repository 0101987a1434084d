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

## Start and memory
One process on a busy host, in ms: configuration 5, stores 10, allocation 21, load 85, model 11, first forecast 5, first batches 30.
Without `screening.msgpack`, as in a new region, the load takes 480.

The temporaries of a set of batches stay in the heap. With `PREPARED_SAMPLE_COUNT` 800, 400 and 200 they took 10.3, 5.4 and 3.0 MB, and a
set took 19, 21 and 26 ms. It stayed at 800. The imported modules take 32 MB, which only the sites of one launcher share: the
likely cause of the higher PSS of restarted sites.

A worker starts with the weight of a running one, which would explain 30 s on saturated cores. `experiments/start_weight.patch` starts
it at nice 10. With 40 sites and 9,000 requests/s on one core, 4 killed sites did not all serve within 30 s, with or without it.
The core was too overloaded to tell the two apart, so it was not shipped.
