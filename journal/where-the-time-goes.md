# Where the time of the national load goes

These tables are for one machine. Each run is the full [national load](../docs/testing.md#the-national-load) on an otherwise idle 32-vCPU AMD EPYC VM, with 32 MB of L3 cache for all of them:

```sh
python -m benchmarks.time_shares --cpus 0-15 --site s210 &
python -m benchmarks.reference_load --national --site-cpus 0-15 --client-cpus 16-29 --start-cpus 0-31 --processes 10 --start-timeout 300 --warmup 30
```

The sites stand in for machines. The shares come from the kernel's `schedstat` of every thread, which has its time on a core and its time in the run queue, and from `/proc/stat`.
The phases come from the sites' logs. The first run was sampled by a script that became `time_shares`, and that counted the hub's first server among the other sites'.

## Before the last speed work: 4e66b3e4

The run **failed** the service level, with no violation in 12.0 million responses. No time was stolen, so the failure of the previous run of this commit was not only the host's.
That one, on a Xeon VM, had a p99 of 2.1 s, 2.7% errors and 13% of the neighbors, and its counters suggested that 2 to 7 cores were withheld.

| | Measured | Limit | How the limit is counted |
|---|---|---|---|
| Cores for the load | 14.2 | About 8.6 | 100,000 requests/s at nginx's 70 µs for a fixed body ([measured on a Xeon](national-serving.md)) are 7.0. The compiled arithmetic of 800 updates/s at 0.87 ms is 0.7, and of the large sites about 0.9. |
| First start, until the hub has every block | 129 s | 72 s | The start used 3,070 core-seconds, the running sites included. Without the 760 of the kernel, 32 cores need 72 s for the same Python code. |

| Phase of a first start, s | Half of the sites | 90% | The last | Why it was last |
|---|---|---|---|---|
| The engine has its history | 15 | 31 | 40 | It waited for a core. |
| The first neighbor is connected | 18 | 44 | 73 | The same |
| Forecasts are served | 52 | 68 | 75 | The same |
| Every detector has a forecast | 52 | 68 | 129 | More work: the hub screens 20,000 detectors, and shared the cores for the first 70 s. |

| Requests, ms | Median | p99 | p99.9 | Why the slowest were slow |
|---|---|---|---|---|
| All | 0.28 | 162 | 1,652 | The hub held its requests while it reloaded a changed detector. Its clients timed out, and 16% of its connections were closed at once. |

| Mean cores or threads | The start, to 90% (32 cores) | The feed alone (16 cores) | The load (16 cores) |
|---|---|---|---|
| Computing: user code | 21.7 | 4.9 | 9.8 |
| The kernel, which under load mostly sends and receives | 8.5 | 1.4 | 4.3 |
| Idle with a disk request pending | 0 | 0.4 | 0.1 |
| Idle | 1.2 | 9.2 | 1.9 |
| Servers: running; waiting for a core | 3.7; 6.6 | 0.4; 0.0 | 9.8; 10.5 |
| 399 workers: running; waiting for a core | 18; 282 | 5.2; 0.2 | 3.4; 19 |
| The hub's worker: running; waiting for a core | 0.2; 0.3 | 1.27; 0.06 | 0.83; 0.57 |

- **The machine is busy, so each site needs less to do.** No one waits for the disk or for a neighbor. The servers take 98 µs per request, and the generator 58 µs for the other end of the same connections.
- **The tail is the hub's worker.** It needs 1.27 cores, and holds the GIL for 59% of the time. Under load it gets 0.83, and waits in the run queue for 0.57 s of each second, although 1.9 cores are idle.
  It kept 79% of its updates and used 84% of its neighbors. Its worst edge had 6.2 batches a minute.
- In each minute's burst the small workers need one more core, and up to 80 of them wait for it.

## After the work on the hub: fed4ebb3, and the release's source
[The hub's worker](hub-worker.md) and [its reloads](large-reloads.md) were changed next. [Across machines](time-across-machines.md) that turned a collapse into a run that missed only the latencies.
**On this one machine both later runs were worse than the first.** Neither had a violation. The second had `--site-cpus 0-21 --client-cpus 22-31`.

| | 4e66b3e4 | fed4ebb3 | f41347f3 |
|---|---|---|---|
| Cores for the sites; used | 16; 14.2 | 16; 15.7 | 22; 20.8 |
| What else ran | Nothing | A soak on 4 vCPUs, two samplers, a profiler, and for a while a stray process | A fault check until the start, and its checker until the load |
| Median; p99; p99.9, ms | 0.28; 162; 1,652 | 12; 2,171; 2,406 | 29; 2,118; 2,359 |
| Errors, %; neighbors used, % | 0.04; 88 | 3.5; 1.4 | 1.2; 34 |
| Forecasts are served by half, 90% and all sites, s | 52, 68, 75 | 47, 68, 80, on 28 vCPUs | 58, 74, 87 |
| The hub has every block, s | 129 | 133 | 142 |
| Cores without requests | 6.6 | 6.6 | 7.7 |
| Servers' CPU per request, µs | 98 | 119 | 139 |
| Under load: user code; kernel and network; idle with disk; idle | 9.8; 4.3; 0.1; 1.9 | 10.9; 5.0; 0; 0 | 15.4; 5.9; 0; 0.7 |
| The hub's worker: running; waiting for a core | 0.83; 0.57 | 0.2; 1.4 | 0.5; 1.2 |
| The generator: late requests, %; its busiest process, % of a core | 1.4; 66 | 28; 76 | 45; 75 |

**A regression is not excluded,** since the commits were not alternated: a run takes 11 minutes of the whole machine. The unchanged generator also became costlier and late, which points at the host,
and the reconnecting clients' handshakes are part of the servers' time. Against that, 1,000 equal sites took [5 to 7% more cores](idle-measurements-0.7.0.md) than with 4e66b3e4 in two alternating pairs.

## Before the work on overload: a649edff

The command above, on a 32-vCPU AMD EPYC VM (Zen 5) that ran nothing else, but whose host withheld 2.2 of the 16 cores under load. The run **failed** the service level, with no violation in 12.0 million responses.
It had a p99 of 2,175 ms and 1.7% errors. Forecasts used 27% of the neighbors, the slowest site kept 10% of its updates, 139 of 1,157 posts failed, and the hub once had only 2% of its connections.

| | Measured | Limit | How the limit is counted |
|---|---|---|---|
| Cores for the load | 14.5, saturated | About 8.6 | As above |
| Cores without requests | 5.5 | 1.6 | The compiled arithmetic, as above |
| First start, until all sites are joint and have every block | 123 s | 72 s | As above |

| Requests, ms | Median | p99 | p99.9 | Why the slowest were slow |
|---|---|---|---|---|
| All | 24 | 2,175 | 2,605 | The hub's servers waited for a core 3.4 times as long as they ran. Its clients timed out, and reconnected. |

| Mean cores or threads, of 16 cores | The first minute of the start | The feed alone | The load |
|---|---|---|---|
| Computing: user code | 13.6 | 4.2 | 9.0 |
| The kernel and its network stack | 1.9 | 0.9 | 4.3 |
| Idle with a disk request pending; idle | 0; 0 | 0.6; 6.8 | 0; 0.4 |
| Withheld by the host | 0.5 | 3.6 | 2.2 |
| 399 sites' servers: running; waiting for a core | 0.4; 0.3 | 0.3; 0.1 | 8.2; 67 |
| 399 workers: running; waiting for a core | 17; 256, on 32 cores | 4.4; 2.7 | 3.9; 259 |
| The hub's servers: running; waiting for a core | 0; 0 | 0; 0 | 1.8; 6.2 |
| The hub's worker: running; waiting for a core | 0.25; 0.09 | 0.92; 0.03 | 0.39; 1.2 |

The start's phases by site were not extracted in this run. The machine is busy, and the wrong work waits: two thirds of the workers are in the run queue at any time, and the hub's worker gets 42% of what it needs.
So three things are needed: a bound on the servers' share, a hub whose clients do not time out together, and less work without requests.

## After the work on overload: ddd6788f

The same command with `--warmup 15`, alternating with 0.7.0 (17aebb9c), on another 32-vCPU AMD EPYC VM that ran nothing else. **No run held the service level,** and none had a violation. The host withheld very different amounts,
so only the two runs with nearly none compare. The new commit's first run printed no figures, because it had not ended after 620 s. Its load had run; why the rest took so long is unknown.

| In the order of the runs | 0.7.0 | New | 0.7.0 | New | 0.7.0 | New |
|---|---|---|---|---|---|---|
| Cores withheld, of 16 | 1.6 | 0.2 | **0.05** | 6.5 | 4.8 | **0** |
| Median; p99, ms | 15; 2,340 | | 0.5; 891 | 1,252; 2,873 | 405; 3,393 | 1.0; 800 |
| Errors, % | 4.2 | | 0.004 | 50 | 20 | 0.06 |
| Neighbors; the slowest site's updates, % | 9; 2 | | 73; 54 | 5; 3 | 3; 0 | 84; 68 |
| Failed posts | 223 | | 65 | 25 | 477 | 0 |
| The hub's fewest open connections, % | 2 | | 99 | 7 | 5 | 42 |
| Cores without requests | 5.1 | | 4.5 | 4.3 | 5.4 | 3.8 |
| First start until all are joint, s | 142 | | 89 | 83 | 135 | 107 |
| User code; kernel and network; idle | 9.2; 5.0; 0.1 | 10.8; 3.8; 1.1 | 10.4; 5.0; 0.5 | 5.9; 2.3; 0.8 | 7.0; 3.8; 0.3 | 10.9; 4.5; 0.5 |
| 399 sites' servers: running; waiting | 9.3; 60 | 7.4; 19 | 8.7; 22 | 5.2; 73 | 8.1; 105 | 8.5; 22 |
| 399 workers: running; waiting | 3.4; 337 | 3.9; 65 | 4.0; 112 | 3.3; 278 | 3.4; 382 | 3.7; 100 |
| The hub's servers: running; waiting | 1.8; 6.9 | 2.5; 2.5 | 1.8; 4.6 | 1.4; 4.8 | 1.7; 6.6 | 2.4; 3.6 |
| The hub's worker: running; waiting | 0.34; 1.4 | 0.69; 0.70 | 0.64; 1.0 | 0.34; 1.7 | 0.27; 1.6 | 0.68; 0.64 |

The load needs over 15.4 cores of this processor, against the limit of about 8.6, so 16 are less than 1.1 times what it uses. More cores were not tried. The machine is busy, and its tail is the hub, whose servers wait longer than they run.
With 6.5 cores withheld, the pauses did not protect the workers: the servers then have under half of the CPUs by the clock, but two thirds of what the host gives. Stolen time is not part of the control.

## What stands in the way
- **The servers.** At the measured 98 to 139 µs, 100,000 requests/s take 10 to 14 cores here. They cost about what nginx costs for a fixed body, most of it in the kernel and OpenSSL, so the product's own code has little left to give.
  With 6.6 cores for the sites without requests, 16 cores of this processor have no slack.
- **More cores gave little.** Each piece of work became costlier when more vCPUs were busy. They may be hardware threads that share cores and one cache, which was not measured.
- **The hub's servers have a small site's weight,** and its worker has no reserved core. It has the weight of one server among hundreds, so saturation hits it first. Reserving a core in `cluster up` is the next thing to try.
