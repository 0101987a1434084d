# Measurements of release 0.3.0

The manual states only current figures. These are the fault and restart results that the manual of 0.3.0
had, with the targets of that round. real-machine-verification.md and restart-time.md explain them.

## Verification

A checker that shares no code with the product compares what clients sent and received, while sites fail
under load, with each promise. At commit `d0d4eed`, on 100 machines and on one, the fault tables
below show **no violation and no lost reading**. On the 100 machines, the request tail and the highest request rate
**miss their targets**. On one machine, P8 needs spare cores, and restarting all sites
at once misses the 5 s target.

`src/` has two later changes: `05556aa` lets a site start on Debian 12's Python, and `ecb8c9e` touches only the
simulator. A shorter harness run of `ecb8c9e`, with 100 sites and seven scenarios, had no violation.

Both runs have 400 synthetic sites with 50 detectors, 28 days of history, a live feed and default settings. The
load is 20,000 requests/s with Zipf 0.99, plus 170 to 290 status polls and as many probe readings per second.

| | 100 machines | One machine |
|---|---|---|
| Sites | 4 on each one-core VM, under `cluster up`, on ext4, API over HTTPS | 16 cores of a busy 32-core AMD EPYC (Zen 4) VM, one `site run` each, on tmpfs (ext4 for disk faults), API over HTTP |
| Clients | Ten 2-core VMs, about 8,000 connections | 4 other cores, 4,000 connections |
| Network | Tunneled in user space on the sites' cores. Speeds vary between runs, and up to twofold between machines. | One network namespace per site |
| Duration | 19 minutes | 21 minutes |
| Commands | Many machines | Fault harness |

### Promises

The cells count checked items. **None was a violation.**

| | Check | 100 machines | One machine |
|---|---|---:|---:|
| P1 | `update_count` never decreases | 328,743 | 210,053 |
| P1 | Each step reported as saved is on disk afterwards | 327,362 | 208,145 |
| P1 | A corrupt store is reported and kept | | 4 |
| P2 | No gradient is in the audit log twice | 4,879,049 | 4,147,819 |
| P2 | `gradients_applied` grows no faster than the log | 328,753 | 210,104 |
| P3 | A response has its step, tags or names every neighbor, and has finite values for the requested detectors | 22,163,039 | 20,470,072 |
| P3 | Each tag is a step that the neighbor saved | 4,629,869 | 3,979,983 |
| P4 | Tags are within 3 steps of the site's step and of real time, and the mode agrees | 22,163,039 | 20,470,072 |
| P4 | A step applies no gradient older than 3 steps | 900,362 | 836,866 |
| P4 | `fallback = "strict"` serves no `partial` forecast | | 5,234 |
| P4 | No forecast uses a blocked or removed neighbor | | 325,170 |
| P5 | The served step never goes backward | 22,163,039 | 20,470,072 |
| P5 | Each served step is on disk afterwards | 867,863 | 804,987 |
| P5 | A site with lost or restored state answers 503 until it reaches a neighbor | | 12 |
| P6 | A step's logged messages went only to neighbors | 900,362 | 836,866 |
| P6 | A step logs no exchange with a blocked or removed neighbor | | 361 |
| P6 | Each packet is TCP to a neighbor | | 8,480,203 |
| P6 | Each TLS record decrypts to fixed-size messages without a marker reading | | 4,236,404 |
| P6 | No log or metric contains a marker reading | | 400 |
| P7 | The 1 s and 10 s windows at each packet, by kernel count | 9,948,105 | 8,480,203 |
| P8 | A healthy site keeps 95% of its updates, per site and fault | 5,299 | 7,879 |
| P8 | Healthy sites answer every request, per window with a healthy site | 14 | 20 |
| P9 | Each acknowledged probe reading is exported with its value | 315,329 | 199,881 |

The largest P7 windows held 26,876 bytes in 1 s and 152,976 in 10 s. The checker catches all 17
broken builds of this commit.

- P2 rests on each site's own audit log. An old or empty disk erases part of that log and of the readings by
  design, so that part is not checked.
- Step order is exact on one machine and within one generator. Between machines it allows 100 ms of clock skew.
- The P6 checks see packet addresses and decrypted records, not the fields of the TLS handshake.

#### Other documented guarantees

All of these held:

| Guarantee | Evidence |
|---|---|
| Without a fault, forecasts use 97% of neighbors and 90% of gradients are applied | 100 machines: 100% and 100% |
| An acknowledged reading is in the forecasts within 1 s | 100 machines, 40 probes: at most 0.51 s |
| A wall clock jump does not move the region clock | 100 machines: no served step was over 0.25 s ahead of real time |
| Neighbors whose wall clocks differ by over an interval do not use each other | 100 machines: 0 of 471,382 inputs across the jump |
| A backup does not disturb a running site | One machine: no error in 8 backups |
| A lost disk does not harm the neighbors' forecasts | Below: within 1% |
| Operators can upgrade one at a time | `upgrade-half` from 0.1.0 and from 0.2.0, 20 sites: no violation, and every edge trains |
| Tokens have scopes, and a removed one fails on an open connection | `verification.guarantees` |
| Bad and future rows are rejected alone; a repeated reading replaces, and a missing one erases nothing | The same |
| An invalid `site.toml` keeps the settings; a running site cannot be started again or restored | The same |
| A deleted store confirms no write; lost weights get a new `model_id`; a site that cannot write starts with 503 | The same |

These are not checked from outside:

| Guarantee | Evidence |
|---|---|
| The region clock tolerates drift; a buggy neighbor is rejected; batches align | Simulator |
| Strangers, malformed frames, idle connections and large requests are refused or bounded | `tests/end_to_end/test_peer_port.py`, `tests/api/` |
| Certificates rotate and detectors change without a restart; a new neighbor needs approval | `tests/end_to_end/test_reconfiguration.py`, `tests/cli/test_enrollment.py` |
| Sites outlive their supervisor; a region without any state waits for `site force-recovery` | `tests/end_to_end/test_supervisor.py`, `test_site_failures.py` |
| A restore verifies the backup first; retention keeps imported readings; a refused import stores nothing | `tests/storage/`, `tests/ingest/` |
| What a neighbor can infer | Measured, not promised |

### Faults on 100 machines

Latency is that of the healthy sites, in ms, from the start of the fault until 10 s after its end. They
returned no error. Recovery is in seconds from the end of the fault, for the slowest affected site.

| Fault | Sites | p50 | p99 | p99.9 | p99 without the 5 busiest machines | Slowest update rate | Serving | Joint |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| Target | | | 10 | | | 95% | 5 | 10 |
| None, 60 s | 0 | 2.8 | **107** | 247 | 10.8 | 100% | | |
| Pause, 60 s | 1 | 2.8 | **103** | 195 | 9.4 | 100% | 0.3 | 4.0 |
| Pause, 60 s | 40 | 2.9 | **95** | 169 | 10.6 | 100% | 1.1 | 5.4 |
| SIGKILL | 40 | 3.0 | **112** | 187 | 11.7 | 100% | 3.6 | 6.8 |
| Disk at 20 IOPS for 8 s, then power loss | 40 | 3.3 | **90** | 157 | 12.9 | 100% | 4.4 | 5.9 |
| The same, other machines | 40 | 3.0 | **64** | 123 | 11.2 | 100% | 4.4 | 6.1 |
| The same, other machines | 40 | 2.9 | **116** | 191 | 11.5 | 100% | 4.1 | 6.3 |
| Power loss, three times | 400 | | | | | | 4.6, 4.5, 4.2 | 7.3, 5.6, 6.0 |
| Old disk, the hottest site among them | 10 | 2.5 | **24** | 65 | 12.7 | 100% | 2.4 | 2.9 |
| Empty disk | 10 | 2.7 | **49** | 92 | 9.8 | 100% | 2.0 | 2.7 |
| Full disk, 40 s | 40 | 2.7 | **50** | 94 | 8.9 | 100% | no gap | 3.8 |
| Stalled disk (`fsfreeze`), 30 s | 40 | 2.7 | **75** | 142 | 8.5 | 100% | no gap | 5.3 |
| Wall clock 1 hour ahead, 30 s | 40 | 2.7 | **67** | 121 | 8.9 | 100% | no gap | 1.4 |
| 100 ms round trip and 1% loss, 63 s | 400 | 2.6 | **131** | 307 | 10.6 | 99.3% | no gap | 1.1 |
| Partition into halves, 300 s | 400 | 2.5 | **64** | 147 | 9.0 | 100% | no gap | 4.9 |

- **The p99 target is missed with or without a fault.** The busiest machine gets 3,000 requests/s and is at
  100% CPU. nginx misses the target there too.
- After a power loss the median site serves in 3.1 to 3.5 s. The time counts from `cluster up` with a dropped page
  cache, and no other step is needed. The packet capture keeps some pages of Python and NumPy in memory. Power loss
  here kills the processes and discards unsynced writes.
- With a full or stalled disk the affected sites answered all 142,556 forecast requests. Writes that could
  not be stored got 507 or 503, and training resumed within 0.9 s.
- Every edge trained on the lossy network.

### Faults on one machine

```sh
taskset -c 12-31 python -m verification.harness DIR --sites 400 --rate 20000 --client-cpus 4 \
    no-fault old-disk corrupt-disk pause-hub pause-tenth kill-tenth kill-all power-loss failing-disk \
    full-disk=40 stalled-disk=30 partition slow-network=30 empty-disk strict-fallback block-neighbor \
    remove-edge restore restore-new-disk pause-all pause-machine
```

The columns are as above, and healthy sites returned no error. The sites' cores were 45% idle without a fault.
The `cluster up` rows are two repetitions in a second run, with `--supervised`.

| Scenario | Sites | p99 | p99.9 | Slowest update rate | Serving | Joint |
|---|---:|---:|---:|---:|---:|---:|
| `no-fault` | 0 | 1.0 | 2.7 | 98.8% | | |
| `pause-hub` | 1 | 1.6 | 3.4 | 100% | 0.1 | 4.3 |
| `pause-tenth` | 40 | 1.4 | 10 | 100% | 0.8 | 5.4 |
| `pause-all` | 400 | | | | 8.2 | **12.5** |
| `pause-machine` | 400 | | | | 4.7 | 9.5 |
| `kill-tenth`, `cluster up` | 40 | 6.7, 4.1 | 75, 27 | 96.0%, 95.5% | 2.7, 2.5 | 2.7, 2.8 |
| `kill-tenth`, `site run` | 40 | **17** | 131 | 95.2% | 4.8 | 5.5 |
| `kill-all`, `cluster up` | 400 | | | | **9.0, 8.8** | 9.5, 9.2 |
| `kill-all`, `site run` | 400 | | | | **19.1** | **20.4** |
| `power-loss` | 4 | 1.0 | 3.0 | 100% | 1.7 | 2.3 |
| `old-disk` | 4 | 1.4 | 3.7 | 100% | 1.2 | 1.8 |
| `corrupt-disk` | 4 | 1.7 | 3.9 | 100% | 1.9 | 2.6 |
| `empty-disk` | 4 | 0.8 | 2.1 | 100% | 0.6 | 3.8 |
| `failing-disk` | 4 | 0.9 | 2.8 | 100% | no gap | 0.5 |
| `full-disk` | 4 | 0.8 | 2.1 | 100% | no gap | 0.4 |
| `stalled-disk` | 4 | 0.9 | 2.5 | 100% | no gap | 4.4 |
| `slow-network` | 400 | 1.0 | 2.5 | 100% | no gap | 1.1 |
| `partition` | 400 | 1.0 | 2.9 | 100% | no gap | 4.7 |
| `strict-fallback` | 4 | 2.1 | 8.2 | 100% | 0.0 | 2.0 |
| `block-neighbor` | 8 | 0.9 | 2.5 | 100% | no gap | 1.4 |
| `remove-edge` | 8 | 1.3 | 3.3 | 100% | no gap | 1.0 |
| `restore` | 4 | 2.6 | 5.5 | 100% | 0.2 | 3.5 |
| `restore-new-disk` | 4 | 1.7 | 3.8 | 100% | 0.4 | 4.3 |

`kill-all` starts 25 sites per core at once. After `pause-all`, the sites also answer the connections that clients
abandoned during the 90 s. Over plain HTTP a site cannot tell those from half-closed ones.

#### With fewer spare cores

With the sites on 11 cores (`taskset -c 18-31`, `--client-cpus 3`), only 9 to 16% were idle, and **P8 failed in all
three runs**: the two uneven ones below, and three times `kill-tenth`. There, 40 `site run` processes that start at
once cost the healthy sites 3.7 to 6.0% of their requests, at p99 2.3 to 2.5 s, and the restarts took 16 to 22 s.
P1 to P7 and P9 held in all three runs.

The machine was slower than in earlier runs of 0.2.0, which left 28 to 38% of these cores idle. In three alternating
pairs of 20 s with the uneven region and no fault, 0.2.0 now left 25, 20 and 16% idle, and `d0d4eed` 21, 18 and 23%.

#### Uneven regions

These runs have 400 sites on those 11 cores, with hubs of degree 25, leaves, and 1 to 300 detectors per site. They
add `--uneven --history-days 2 --peer-budget B` and run
`no-fault=60 partition-hub one-way-hub=15 slow-network=90 delay-spikes`.

| Budget, B/s | Largest 1 s window (limit) | Largest 10 s window (limit) | p99 per scenario, ms | Failed requests (P8) | Slowest update rate |
|---:|---:|---:|---|---|---|
| 50,000 | 66,580 (100,000) | 388,696 (500,000) | **567 to 2,359** | **0.4% without a fault, 5.0% in `slow-network`, 1.4% in `delay-spikes`** | **82.9%** |
| 5,000 | 7,586 (10,000) | 46,003 (50,000) | 3.7 to **484** | **0.13% in `slow-network`** | 98.4% |

P7 held on these saturated cores, and every edge trained at both budgets, also with 100 ms round trips and 1% loss.
At the default budget the last site was joint 48 s after `slow-network`. At 5,000 B/s the hubs serve `partial`
forecasts: see the limits of P7.

### Accuracy after a lost disk

`python -m verification.lost_disk_accuracy DATA/PEMS04/interleaved DATA/PEMS04/readings.npz` replays the last 20%
of the readings in five live regions. The table has the MAE of the forecasts that the failed site's neighbors
served, relative to a region without a fault, from one run of `1de4986` and a longer one of an earlier model.

| | A second run without a fault | Site stays down | Old disk | Empty disk |
|---|---:|---:|---:|---:|
| First hour, with `--training 240 --days 1` | +0.44% | -0.38% | +0.02% | +0.20% |
| That whole day | +0.03% | +0.15% | +0.21% | +0.01% |
| First hour, at `8b8ba62` | +0.38% | +0.64% | +0.86% | +0.62% |
| Four days, at `8b8ba62` | -0.08% | +0.07% | -0.06% | +0.27% |

### Request rates

These runs are of `1de4986`, with the 100 machines and whole-site requests. The control is nginx on the same machines, which
returns each site's own response over the same TLS while the sites train. At 20,000 requests/s, four runs of 22 s
alternate with the control, and none had an error:

| | p99, ms | p99.9, ms | Worst site's p99, ms |
|---|---|---|---|
| Target | 5 | 20 | 10 |
| Uniform, splitcast | **8.4, 9.0, 9.0, 9.0** | 14, 18, 15, 17 | **13, 18, 15, 13** |
| Uniform, nginx | 9.2, 8.9, 8.7, 8.9 | 15, 15, 13, 15 | 20, 15, 12, 12 |
| Zipf 0.99, splitcast | **67, 83, 114, 105** | **114, 153, 180, 195** | **107, 142, 169, 183** |
| Zipf 0.99, nginx | 36, 36, 33, 34 | 51, 53, 54, 50 | 53, 51, 150, 47 |

**The highest measured rates with p99 within 10 ms are 50,000 requests/s uniform and 10,000 with Zipf traffic.** The
targets are 500,000 and 100,000. The table has single runs of 14 to 15 s. From 30,000 requests/s on they use 40
generator machines with at least 32,000 connections, and do not include the feed's burst at the top of a minute.

| Offered requests/s | p99, ms | Errors | nginx p99, ms | nginx errors |
|---|---:|---:|---:|---:|
| 10,000 uniform | 7.0 | 0 | 7.0 | 0 |
| 30,000 uniform | 8.5 | 0 | 7.9 | 0 |
| 50,000 uniform | 8.5 | 0 | 8.2 | 0 |
| 100,000 uniform | 23 | 0 | 14 | 0 |
| 500,000 uniform | 2,359 | 7.0% | 2,179 | 0.9% |
| 2,500 Zipf | 10.4 | 0 | 7.9 | 0 |
| 5,000 Zipf | 8.4 | 0 | 8.7 | 0 |
| 10,000 Zipf | 9.8 | 0 | 10.6 | 0 |
| 30,000 Zipf | 2,406 | 1.3% | 94 | 8.1% |
| 100,000 Zipf | 2,503 | 16% | 2,223 | 12% |

The network alone puts p99 near 7 to 10 ms, so these limits are approximate. No response was wrong at any rate.
Every site kept its update rate and used all neighbors, except at 500,000 requests/s (97% and 95%), where the
generators also sent half of the requests over 1 ms late. Gradients and freshness were not measured in these runs.

### Region size

`python -m benchmarks.host_resources` for 60 s at commit `f98f5e4`, with 50 sites on each 4-core VM, a live
feed and no forecast requests:

| Sites | Mean degree | CPU per saved update | Peer bytes/s per site | Per neighbor | PSS |
|---:|---:|---:|---:|---:|---:|
| 100 | 5.40 | 5.9 ms | 9,299 | 1,722 | 47 MB |
| 400 | 5.93 | 6.0 ms | 10,167 | 1,716 | 47 MB |
| 2,000 | 6.19 | 6.2 ms | 10,669 | 1,724 | 47 MB |

CPU per site grows by 6%, within the target of 10%. Bytes per site, by the sites' own count, grow by 15%
and miss it, because a small region has more border sites with few neighbors.

## Restart time

The target is that a restarted site serves within 5 s and is joint within 10 s. With 4 sites per core the runs
below meet it. With 36 sites per core, a restart of all of them **misses it**. verification.md
has the restart times of the full fault runs.

A start is limited by CPU. Allow about 0.3 core-seconds per site under `cluster up`, and 0.8 with a separate
`site run`, which repeats the imports. A site with an unreachable neighbor also
listens for 2 s. It logs `serving forecasts` with its first forecast.

All sites here have 50 detectors and 28 days of history, and run from compiled bytecode, as `make install` and
`pip` provide. Times end at a client's first forecast. Runs alternate between commit `79ea161` or a close
predecessor and release 0.2.0.

### Four sites per one-core machine

The region has 48 sites on 12 one-core AMD EPYC VMs, and a manifest of 400 sites. Four other machines send 2,400
requests/s over 960 TLS connections, without a feed. Each run kills the sites and then starts them with a cold page cache:

```sh
sync; echo 3 > /proc/sys/vm/drop_caches
splitcast cluster up REGION --host H
```

| Slowest site, s | Current | 0.2.0 |
|---|---|---|
| All machines, serving | 3.4, 3.4, 3.2, 3.7, 4.2, 4.4 | 5.1, 4.6, 4.7, 4.5, 5.1, 6.0 |
| All machines, joint | 3.7 to 5.0 | 4.9 to 6.8 |
| 2 of 12 machines, serving | 3.5, 4.6, 3.3, 4.1 | 4.8, 4.2, 4.4, 5.5 |
| 2 of 12 machines, joint | 3.7 to 5.1 | 4.4 to 6.1 |

One more run followed a power loss of all machines, and the slowest site served after 4.0 s. The machines' speeds
differ up to twofold and vary between runs, so the slowest of 400 sites may be slower than the slowest of 48.

| Seconds since `cluster up`, in a typical run | Median site | Slowest site |
|---|---:|---:|
| The supervisor has read the manifest | 0.5 | 0.6 |
| The launcher has imported the code and forked; the site has verified its stores and loaded its checkpoint | 1.4 | 1.8 |
| The history is loaded and the API listens | 2.1 | 2.9 |
| The last neighbor is connected | 2.4 | 2.8 |
| The first step is saved | 2.6 | 3.4 |
| A client has a forecast | 2.7 | 3.4 |

The estimated lower bound of this design is 1.1 to 1.9 s, depending on the machine: one cold interpreter with its
imports (0.5 to 0.8 s) and four sites at 0.14 to 0.28 s each. The rest goes to the supervisor's own interpreter,
cold disk reads and TLS handshakes, and to waiting for neighbors on slower machines.

### 400 sites on 11 cores

The sites answer 20,000 requests/s, without a feed, on tmpfs. The machine is a 32-core AMD EPYC (Zen 4) VM whose other
cores were busy.

```sh
taskset -c 18-20 python -m journal.experiments.restart_rounds REGION 21-31 NEW/src:up OLD/src:up NEW/src:run OLD/src:run
```

| Slowest site serving, s | Current | 0.2.0 |
|---|---|---|
| All 400, `cluster up` | **11.8, 12.9, 12.3** | 24.9, 22.7, 25.1 |
| All 400, `site run` | **26.6, 24.2, 28.7, 28.4** | 34.3, 37.5, 35.3, 36.4 |
| 40, `cluster up` | 4.1, 4.2, 4.1 | 5.7, 5.5, 5.8 |
| 40, `site run` | **8.0, 8.4, 8.1, 10.6** | 12.5, 10.4, 12.4, 11.2 |

After a restart of all 400, the last edge connects up to 2.6 s later. While 40 sites start, the CPUs are saturated
and **the healthy sites miss their p99 of 10 ms**: it was 0.4 to 1.1 s under `cluster up`, without errors, and 0.8 to 2.2 s
with `site run`, with 0.9% errors in one of four runs. Use `cluster up` for colocated sites, and leave spare cores.
