# 400 sites on one machine

`baseline` is commit 4996c0d1119251710322460b8d8c42f9994e3ab9. Its first run of the reference load
on 8 cores saturated them: p99 2,764 ms, 18% errors, 9.6 ms of CPU per update. All figures here are
from a 32-vCPU AMD EPYC (Zen 3) VM that ran nothing else, unless noted. A first attempt on the shared
development machine measured only its steal time and disk contention.

## Where the time goes

A cache-cold step in place, with 16-row batches (development machine, 8.1 ms): training 2.9,
features and encoder 2.1, receiving 0.7, forecast 0.6, commit to tmpfs 0.3, sending 0.3. The profile
is flat: hundreds of small NumPy calls, with matrix products at about a tenth. Smaller batches and
cached serving work (model-speed.md) took the warm model step from 5.7 to 3.6 to 2.6 ms.

## Process options

`experiments/process_tuning.py`, 200 sites and 10,000 requests/s, one or two 14 s runs each. Some
runs included the start of a minute and some did not, which we noticed only later: treat p99 as
indicative.

| Option | Without | With | Decision |
|---|---|---|---|
| Allocator thresholds, one arena, `gc.freeze` | 7.82 ms/step, 144 faults | 6.93 ms, 2 faults | Kept |
| 0.1 ms scheduler slice for the server | p99 14.0 ms | 4.8 ms | Kept |
| A shared CPU set instead of one CPU per site | p99 3.6-33 ms | 1.6 ms | Kept |
| Frames read once per step, not on arrival | 5.89, 5.39 ms/step | 4.82, 4.67 ms | Kept |
| Trainer in its own process | p99 1.68, 1.89 ms; 46 MB | 1.49, 1.35 ms; 56 MB | Thread: equal CPU, and the prototype could not yet expire inputs |
| `SCHED_IDLE` trainer, sites in one autogroup | p99 6.6 ms (slice) | 6.0 ms | No: 19.6 ms in separate autogroups |
| Trainer at nice 5 | p99 6.6 ms | 6.7 ms | No |
| Sites forked from one process | joint in 22 s, 46 MB | 11 s, 31 MB | No: equal CPU per step, and sites would inherit the supervisor's memory and code version |
| Huge pages; Debian's Python | 6.0-7.1 ms/step | 6.9; 6.2 ms | No gain beyond noise |

Step phases follow the golden ratio instead of a hash, and formatted values are reused while only
the tags change. Neither was measured by itself.

## The start of each minute

A 30 s run passed on 8 cores with p99 2.5 ms, but only because it missed the start of a minute. Then
the feeder posts to all 400 sites at once, and every origin moves. That cost each site 9.4 ms
(development machine): two forecasts 3.0, two scorings 1.7, profile refresh 1.5, loading 1.2,
parsing 1.2, writing 0.8. We kept the feeder as it is and changed the sites. 60 s runs:

| Change | Sites / cores | p99, ms |
|---|---|---|
| None (30 s runs; one CPU per site, and 7 shared) | 400 / 8, 7 | 2,223; 1,619 |
| New readings and origin wait for the next step; scoring mid-interval | 200 / 4 | 447, 242 |
| The same with a 20 ms trainer slice (rejected) | 200 / 4 | 1,090, 99 |
| Readings loaded by a 1 s poll, not by the POST | 200 / 4 | 19.6, 18.4 |
| The same with a 20 ms trainer slice (rejected) | 200 / 4 | 233, 8.0 |
| Profile refreshed once per 5 minutes, staggered; GIL switch interval 1 ms as in all rows above | 400 / 8 | 233, 438, 1,047 |
| Switch interval 5 ms, Python's default (kept) | 400 / 8 | 31, 556, 25 |
| Switch interval 25 ms | 400 / 8 | 367, 283, 4.3 |

A short switch interval was a wrong guess. The likely cause is that under saturation each serving
thread that waits for a descheduled trainer wakes once per interval, and so adds load.

What remains is the parse and durable write that must precede each acknowledgment. With 8 cores 82%
busy, that burst builds a queue that lasts up to 2 s. Not tried: delaying acknowledgments, and
skipping steps under CPU pressure, which would buy latency with step rate.
