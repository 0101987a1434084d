# Where the time goes across machines

This is the national load at full size: 400 sites, a hub of 20,000 detectors and 150 neighbors, and 100,000 HTTPS requests/s for 120 s.
`python -m benchmarks.several_machines check` prints the raw tables. [Where the time goes](where-the-time-goes.md) has the same for one machine.

The machines are AMD EPYC VMs with 4 GiB a core. The same Python loop took 0.24 to 0.72 s on them. Their network is tunneled in user space at an MTU of 60,000,
and the tunnels use the machines' own cores. Each run is a single one. The load differs from the one-machine benchmark in four ways: each site gets a status poll and a probe write every 5 s,
every site gets a freshness probe, the other sites have 16,000 connections instead of 4,000 (in run 3), and failed posts are retried but not counted.

## The table

Run 3, at `26bd93b1`. The hub has 8 cores, each city 4, and the small sites 30 machines of 4. Forty machines of 2 cores send the requests, and four feed the sites.
The hub's 13 GB of history files are on tmpfs, because its disk has only 24 GB.

**All 12,001,756 requests were answered, and no promise was violated.** Forecasts used 100.0% of the neighbors (worst site 99.6%), every site kept 100% of its updates,
the worst edge had 13.8 batches a minute, and both changes of detectors took under 10 s. Only the latencies miss the service level, and bare TCP on these links misses it too.

### Time taken, beside the limit

| | Taken | Limit | How the limit is counted |
|---|---|---|---|
| A request at a small site, p50; p99 | 2.6; 23 ms | 2.4; 15 ms | Bare TCP with 128 bytes out and 1,024 back, between the same machines at the same time |
| At a city | 3.2; 30 ms | 2.8; 20 ms | The same |
| At the hub | 5.8; 72 ms | 5.4; 44 ms | The same |
| The whole hub | 41; 430 ms | Not measured | Its machine sends 149 MB/s through a tunnel that takes 1.4 cores. |
| A post to its forecast, median; last | 0.34; 0.62 s | 0.25; 0.5 s | The wait for the site's next step, if each post had to wait for one |
| First start, until every detector is forecast | 81 s | 72 s for this code | The hub's 575 core-seconds on its 8 cores. That is 0.24 µs for each of 2.4 billion cells. One pass over its 22 GB at an assumed 1 GB/s a core would take 3 s, so the code is far from the hardware's limit. |
| Recovery from a kill of all sites, under load | 31 s | About 12 s | What the other 34 machines needed. It is no hardware limit, but the hub has more cores than they, and rebuilds no history. |

The load lasts a fixed 120 s, so its cost is cores: the servers used 13.5 and the workers 6.4, and the tunnels of the site machines another 20.7.

### Phases

A machine has finished when its last site has. There are 35 site machines. Times are in seconds.

| Phase | Half | 90% | Last | Sites: median; slowest 1% | Why the last were last |
|---|---|---|---|---|---|
| Start until serving | 13.6 | 18.3 | 19.1 | 11.6; 18.3 | Slower machines: 13 sites screen their history on 4 cores, and the busiest lost 17% to steal. |
| Start until joint | 18.9 | 19.7 | 20.6 | 16.1; 19.6 | They wait for their slowest neighbor. |
| Start until all detectors are forecast | 14.1 | 25.0 | 81.2 | 11.6; 24.0 | More work: the cities end at 25 s, and the hub has ten times their cells on twice their cores. |
| A step, from the region's first response with it | 0.47 | 0.51 | 0.52 | 0.22; 0.52 | By design: each site steps at its own phase of the 0.5 s slot, and a machine has 13 of them. The figure includes the wait for a request. |
| A post to its forecast | 0.55 | 0.60 | 0.62 | 0.34; 0.60 | The probe arrived just after a step. |
| Recovery until serving | 8.1 | 11.2 | 30.7 | 6.6; 11.1 | More work: the hub's log has 19 s between `site started` and `serving forecasts`. |
| Recovery until joint | 30.2 | 30.7 | 31.2 | 9.2; 30.7 | They wait for the hub, of which nearly every machine has a neighbor. |

The recovery is a second load on the same machines. All site machines were killed at once, with their page cache intact, and started 5 to 9 s later. It lost no step and no reading.

### What the machines did

These are shares of all cores, from `/proc/stat`. "Kernel and tunnel" is system and softirq time. Under load most of it is sending, of which the tunnel processes take about half.
At the start it is mostly not sending, since a machine then sends under 0.1 MB/s.

| Period | Machines | Computing | Kernel and tunnel | Disk (iowait) | Steal | Idle | Waiting for |
|---|---|---|---|---|---|---|---|
| Start, up to the 90% | Hub | 53% | 23% | 0% | 0% | 23% | Its serial start, before the screening processes run |
| | Cities | 64% | 15% | 0% | 1% | 21% | The same |
| | Small sites | 33% | 13% | 0% | 3% | 51% | Most finish after 14 s, and then wait for the next step. |
| Start, the tail | Hub | 80% | 13% | 0% | 0% | 6% | Nothing: screening uses 6.4 cores. |
| | All others | 4% | 5% | 0% | 2% | 89% | The next step. They serve and train without the hub's blocks. |
| Load | Hub | 32% | 35% | 0% | 0% | 33% | The next request. Its step thread runs 0.71 s a second, and waits 0.13 s for a core. |
| | Cities | 14% | 33% | 0% | 6% | 47% | The next request or step |
| | Small sites | 12% | 23% | 0% | 3% | 62% | The same |
| | Clients | 11% | 34% | 0% | 4% | 51% | Responses. They submitted 6.9% of the requests over 1 ms late. |

Of the hub's requests that took over 100 ms, 83% fell into the 5 s in which it added a detector.

### What to do about it

- **The start is a tail of more work, on a busy machine.** Readings may not leave the hub, so the work cannot move. Only a cheaper screening, or more cores there, shortens it.
- **The recovery is a tail on a machine that is not busy.** In run 2, the hub's restart kept 28% of its cores busy until it served. That part should run in parallel.
- **Under load the hub has one thread with 16% to spare,** and a third of its machine is idle. More cores do not help it.
- **The latency belongs to this network.** The requests are within 1.15 times the bare round trip at the median, and 1.65 times at p99.

## Runs 1 and 2, at `4e66b3e4`

These had 24 machines of 2 cores for the small sites, 25 for the clients, and 4,000 connections. Both failed by far.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Failed requests | 82,747 | 67,324 | 0 |
| p99, ms | 2,054 | 2,036 | 32 |
| Neighbors used: all; the hub | 30%; 7% | 62%; 51% | 100%; 100% |
| Updates: the hub; the slowest site | 3.4%; 3.4% | 82%; 10.5% | 100%; 100% |
| First start of the hub; its restart, s | 92 | 24 until serving, 52 until all blocks | 81; 31 |
| Small sites' machines: idle | 19% | 18% | 62% |

The product and the machines both changed before run 3, so the gain is not attributed to either alone. These causes were seen:

- **A feed that catches up stalled the hub, without any request.** When 100 streams each posted 7 to 14 minutes at once, the hub saved about one step in 3 s for 35 s. Its step thread ran 0.35 s a second and never waited for a core,
  while the worker used 1.45 cores, 0.55 of them in the kernel. Storing posts held the GIL for 42% of the samples, and the step thread for 23%. Before run 3, posts came to share a transaction and to take turns with the step thread.
- **Wrong guess: 2 cores carry 16 small sites.** The tunnel took a quarter of them and steal a tenth. The servers come first, so the workers starved, and posts took up to 5 s.
- **Wrong guess: 4,000 connections suffice.** A connection carries one request at a time, and the busiest small site had 2 or 3 per client for 100 requests/s. At round trips of 20 ms that pool is a queue. This probably caused the timeouts; it was not tested alone.
- **The hub needs 23 GB of disk, and had 24.** In run 1 the disk filled for 1.4 s at the end of the start, and training was suspended and resumed. Run 2 moved the history files to tmpfs.
- Run 2's check reported 2,878 whole-site responses with the wrong detectors. That was the test's error: the region was reused, so both changes were in force before they "began". The counts equal the whole-site requests before those times.
