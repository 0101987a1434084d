# The national load, and a generator that keeps up with it

The reference load has 400 equal sites, so it shows nothing of what a hub or a large site costs. `--national` is the yardstick for that work;
docs/testing.md defines it. **Apart from the two sections on 400 sites, every figure here is from a busy 32-core machine** (load average 20 to 110), so latencies and start times are
upper bounds. Counts and CPU times say more.

## How the product fails it

The product is 0.6.0 with the first fixes of 0.7.0, none of which concern hubs or large sites. Each column is one run, in which the sites had 6 shared cores
and the clients 2 (4 and 2 in the second column, and no limit in the first).

| Options after `--national` | `--sites 6 --size 0.005 --rate 300 --duration 95` | `--sites 20 --duration 75` | `--sites 100 --start-timeout 120` | `--sites 12 --size 1 --rate 25000 --duration 75 --start-timeout 150` |
|---|---|---|---|---|
| Hub's detectors | 100 | 1,000 | 5,000, with 38 neighbors | 20,000 |
| Hub's start | Joint | Joint in 27 s | No step in 5 minutes | Exited; its log ends with a second `engine started`, after 126 s |
| Errors | 0 | 0 | 19% | 32% |
| Updates of the slowest site | 100% | 77% | 0 | 0 |
| Neighbors used: all; worst site | 98%; 97% | 67%; 25% | 67%; 0 | 79%; 0 |
| Batches a minute: worst edge; worst detector | 15; 15 | 1.9; 15 | 0; 0 | 0; 0 |
| Acknowledgment to forecast | 0.44 s | Over 10 s | Over 10 s | Over 10 s |
| Adding or retiring a detector | 14 s, by manifest | Never | Never | Never |
| A city's 6 hours | 0.1 s | 0.9 s | 19 s | 18 s |
| Violations | 0 | 0 | 0 | 0 |
| Largest site's memory | | 2.0 GB | 10 GB | 17 GB |
| Region creation | | 10 s | 32 s | 57 s, 11 GB |

- Even a tiny region fails one row, since `site update --detectors` only edits the card. The first column shows that every other row can pass.
- A twentieth of the load already fails on the hub's neighbors, updates and freshness.
- The hub of 5,000 detectors competed with 99 other sites for 6 busy cores, so its start says little about an idle machine.
- 400 sites with `--size 0.25` were stopped when they reached 41 GB, at the end of their start.
- The hard limit of file descriptors was 20,000 and could not be raised. One server process cannot hold 20,000 connections there.

## 400 sites, at full scale

```sh
python -m benchmarks.reference_load --national --site-cpus 0-15 --client-cpus 16-27 --start-cpus 0-29 --duration 75 --start-timeout 150 --idle 5
```

This is one run of 8218cee5, on 30 otherwise idle cores. It took 8 minutes and 70 GB. **The hub never served:** its worker was killed during its start,
with the site at 25 GB. So every row that includes the hub fails, and the others show a region without it.

| | Limit | Run |
|---|---|---|
| p99; errors | 10 ms; 0.01% | 2,042 ms; 15.5% of 7,498,051 requests |
| Neighbors used | 97% | 77% |
| Updates of all sites; gradients applied | | 677 of 800 a second; 84% |
| Failed posts | | 6,861 of 7,385 |
| A city's 6 hours, until stored | | 28 s |
| Violations of P1 to P6 | 0 | 0 |
| Cores used, of 16; by the servers; without requests | | 13.8; 7.6; 6.5 |
| Requests that the generator submitted late | 0.5% | 0.9% |

## 400 sites, with a tenth of the large sites' detectors

```sh
python -m benchmarks.reference_load --national --size 0.1 --site-cpus 0-15 --client-cpus 16-27 --start-cpus 0-31 --duration 75 --start-timeout 120 --idle 5
```

These are three runs of c227804e on an idle machine with 32 cores, at 100,000 requests/s. The hub has 2,000 detectors and 150 neighbors.
Even this fails nearly every row, so the size of the hub is not the only obstacle. No profile was taken.

| | Limit | Runs |
|---|---|---|
| p99 | 10 ms | 2,680, 2,585, 2,395 ms |
| Errors | 0.01% | 4.6, 6.1, 8.1% |
| Updates of the slowest site | 95% | 1.3, 0, 0% |
| Neighbors used: all; worst site | 97%; 90% | 27, 28, 22%; 2.2, 0.7, 0.2% |
| Batches a minute: worst edge; worst detector | 12 | 0, 0, 0; 0.9, 0, 0 |
| Acknowledgment to forecast | 2 s | Over 10 s |
| The hub's open connections, minimum | | 19, 12, 0.2% |
| Failed posts | | 774, 376, 633 |
| Sites that do not serve at the end | 0 | 0, 1, 0 |
| Violations of P1 to P6 | 0 | 0 |
| Cores used, of 16 | | 13.9, 14.2, 14.1 |

The generator submitted 4.2, 2.3 and 3.9% of its requests over 1 ms late, so it failed its own check, although its busiest process used 76% of a
core at most. The cause is unknown; the hub's reconnecting clients are a guess. It must pass before a run of the product can count.

## Null forecasts during a first start

A full run of 7fd025c5 on an idle machine, with `--start-timeout 300`, reported 951,857 violations. Those printed were all `INVALID_VALUE` at the hub, which was short of CPU time.
The guess was that they came from blocks that were not loaded yet. The run's record is gone, so it was tested on a site of 2,000 detectors, on 2 busy cores, in the first 50 s of its first start.

| Client | Responses with status 200 | Result |
|---|---|---|
| The former generator | 1,702 | 1,484 had `INVALID_VALUE`. |
| The generator that knows `warming_up`, at the same time | 1,712 | 1,498 had `NOT_LOADED`, and none had another defect. |
| A script: the whole site and 1, 5 or 100 detectors; without `include`, with each value, and with all | 6,000 | 5,451 had a `null` forecast, and every such detector had the flag. |

So the product behaves as documented, and this very likely explains the run, although its other violations were never seen. The benchmark had two faults.

- It counted such a `null` as a violation of P3. Now the site counts as not serving, which fails the service level too. A fault test still fails on it, and a restarted site does not serve until its blocks are loaded.
- Its start waited only for the mode `joint`, which this site had after 6.4 s, with all forecasts still `null`. Now it also waits for a forecast of every detector that has readings.
  After `--start-timeout` it still measures whatever runs.

## Ways in which the benchmark could have flattered

| Trap | What it does instead |
|---|---|
| Percentiles of correct responses only: a dead hub leaves a fine p99. | A failed request counts as the timeout. |
| A hub that refuses most of its 20,000 clients can serve the rate on the others. | The fewest open connections are a row. |
| The record had columns for 28 neighbors. | It has 32, and the count and largest lag of the others. A column for each of 150 would have tripled the record of 12 million rows. |
| 60 s touch up to 24 batches, of a schedule of 15 a minute. | Only whole sets of batches count. The first attempt counted each complete batch, and a test showed that a cut set favors some positions: 1.0 against a true 1.9. |
| The hub's history ended where its first post begins, so most of its 100 streams had nothing due for a minute: 7 posts a minute in a short run. | It ends a minute earlier. |
| A second run finds the missed hours stored, and the detectors changed. | A kept region starts again from a copy. |
| At the hub, `latest_reading` is current after the first probe, and a forecast may drift by one vehicle. | Each probe has its own detector, which must follow a tenth of the change. |

An update trains only some [blocks](blocks.md), so the audit log names them, and the rate is that of the least trained block with a live detector.

## The generator

`journal/experiments/generator_cost.py` runs it over TLS against nginx, which answers subsets and whole sites with fixed tags and values.

At a hub, 60% of the old generator's time went to comparing strings: each subset request allocated a flag per detector of the site and searched
the ids linearly, and so did each of the 150 tags. A whole-site response then stalled all other requests of its process for milliseconds. And the default of 2 processes
cannot send 100,000 requests/s at 38 µs each, however many cores there are.

| CPU per request, µs; old and new alternately | Old | New |
|---|---|---|
| One hub, 20,000 connections, 7,400 requests/s of which 1% are whole, 4 processes | 522, 515 (83 and 85% sent late) | 105, 111 (3.9 and 1.7%) |
| 400 equal sites, 25,000 requests/s, 2 processes | 38, 39 | 36, 37 |
| The national load at 50,000 requests/s, 4 processes and 1 for whole sites | | 47 (0.36% late) |
| The national load at 100,000 requests/s, 8 processes and 2, for 8 s | | 41 (0.03% late; 4.1 cores; no error; p99 1.35 ms) |

The changes were measured together: lookups by the expected index or a hash, separate processes for whole large sites, one process per 12,500 requests/s,
`epoll_pwait2` in place of two calls, and no conversion of a plain decimal, which is finite and not negative whatever its digits are. The last three gained at most 2 µs
at equal sites, which is within the noise. Before the last change, the profile of the national load was 41% OpenSSL, 32% kernel and 23% the generator and libc, so little is left in the checks.
Skipping a body that equals an earlier one was not needed.

Two runs failed. At a load average over 50, old and new both took over 300 µs at the hub, and a first run at 100,000 requests/s against 3 nginx workers
timed out almost every request. Its profile was 78% libcrypto: handshakes had timed out after 2 s, were repeated, and had not finished when the load
began. Handshakes before the first request now have 10 s, and that phase lasts as long as the number of connections grows.
