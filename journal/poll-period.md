# Servers pause while workers starve

## Problem
Just above its capacity, a machine with many sites kept answering, but with forecasts that had lost their neighbors and their feed ([OV5](bugs/bug-ov5-overload-starves-workers.md)).
A worker has 1/68 of a server's weight there, so it gets nothing once the servers want all CPUs. The [national load](where-the-time-goes.md#before-the-work-on-overload-a649edff) failed that way.

The trials used the testers' region (`overload/measure/run_region.py`, `overload/load_and_check.py`): the national layout with 50 sites on 2 cores, and a hub of 2,000 detectors and 2,500 connections.
They are single runs of 20 to 25 s on a 32-vCPU AMD EPYC VM whose other cores were busy, and whose host withheld up to 0.3 of the 2 cores. A request cost 100 to 160 µs there, and the capacity was 4,000 to 8,000 requests/s.

## Options that were not built
| Option | Why not |
|---|---|
| Other fixed weights, as in the testers' `all_weights` | No ratio suits both cases. In each minute's burst, 25 workers per core are runnable, and a busy server needs most of a core beside them. In an overload, 25 servers are, and a worker needs 4% beside them. The testers measured 31 to 82% of the neighbors. |
| Weights that follow the traffic | Without root, a nice value only rises. A new thread would restore it, but the loop must stay on the main thread, where the signal handler that enforces a revocation runs. |
| One scheduler group for all servers, and one for all workers | A process cannot join another session, and a worker is forked from its server. Groups by session also do not apply within a control group. |
| Each server watches only its own worker | A hub's worker has a high weight and is on time, while its servers starve all the others. |
| Answer the excess with 503 | A refusal needs the same wake-up, system calls and encryption as a forecast, and makes the client repeat it. A request that waits in its socket costs nothing. |

## Options that were tried
Pairs are "hub / other sites".

| Design | Offered, requests/s | Answers/s | Neighbors, % | Updates, % | Failed posts |
|---|---|---|---|---|---|
| a649edff | 10,000 | 10,030 | 62 / 51 | 82 / 54 | 0 of 37 |
| | 14,000 | 13,818 | 33 / 26 | 58 / 42 | 2 of 31 |
| | 30,000 | 23,557 | 0 / 0 | 0 / 0 | 115 of 115 |
| A CPU limit for each server, enforced by timers on the request queue | 10,000 | **3,181** | 100 / 100 | 100 / 100 | 0 of 29 |
| | 40,000 | **7,501** | 100 / 100 | 99 / 98 | 0 of 39 |
| One poll period, linear control, at most 50 ms | 10,000 | 9,782 | 99 / 98 | 97 / 96 | 0 of 38 |
| | 40,000 | 15,180 | 94 / **87** | 101 / 92 | 0 of 36 |
| The same, with a quick decrease and a target wait of 0.3 | 14,000 | 12,681 | 94 / **88** | 99 / 93 | 0 of 31 |
| | 28,000 | 15,867 | 93 / **88** | 102 / 91 | 0 of 38 |
| **A slow decrease while the overload lasts, and more samples at busy servers** | 14,000 | 12,512 | 97 / 95 | 99 / 92 | 0 of 32 |
| | 28,000 | 16,619 | 96 / 95 | 101 / 94 | 0 of 43 |
| The same, with each site in its own session and without capabilities (`experiments/separate_sites.py`) | 16,000 | 13,304 | 100 / 99 | 99 / 96 | 0 of 33 |
| | 32,000 | 16,380 | 92 / 96 | 99 / 95 | 0 of 35 |

**The CPU limits failed** (`experiments/server_cpu_limits.patch`). They divided a budget by max-min fairness, weighted by the root of each server's connections. The workers were safe, but a request at a small site cost up to 500 µs:
it woke the server once to be queued and once to be answered, and each wake-up with cold caches costs about 100 µs. So the limited state was less efficient than the free one, and the controller never left it.

**A blocking pause is cheaper than no pause.** Requests collect in the kernel and wake nothing. The small sites' servers then need 60 to 90 µs per request instead of 160. That is why 10,000 requests/s, which had lost half of the neighbors,
were nearly all answered. The testers' `batch_requests` had gained nothing, since it paused for 4 ms at twice the capacity, where the run queue already delays a server for longer.

The same pause also divides the time. A process gets at most 4 ms of CPU time per period, and a lightly loaded one takes what it needs. No weights are computed. A hub would wait too long under that rule,
so a server does not pause while a request has been queued for 0.35 s. Its clients then keep their connections.

## The control
- **The signal** is the step threads' time in the run queue, from `schedstat`. A paused worker, or one that waits for the disk, does not raise it, so it cannot slow other sites (P8).
- **It is a second late,** since a wait counts only once it has ended. An abrupt overload therefore costs 1 to 2.5 s of neighbors. A quick decrease made that recur every 4 s. So the period falls quickly only once the rate of requests is usual again.
- **A burst of posts also delays the workers.** The first version told it from a flood by the servers' CPU time. That raised the p99 of 150 equal sites on 3 cores to 45 ms, against 10.6 ms with the rule by the rate of requests. A burst gets at most 4 ms, for up to 8 s.
- **Other programs can starve the workers too.** Servers that use under 30% of the CPUs do not pause, since that would only give those programs the time.

## The first version paused too much on an idle machine
It had been tuned on a busy one. These are three alternating runs of 17aebb9c and 1c37d488 on an otherwise idle 32-vCPU AMD EPYC VM, on which two such regions and a quarter of the national load ran at once.
The release held 97% of its neighbors up to 10,000 to 14,000 requests/s there.

| Offered | 0.7.0: answers/s | Small sites' neighbors, % | Failed posts | 1c37d488: answers/s | Neighbors, % | Failed posts |
|---|---|---|---|---|---|---|
| 10,000 | All, with a mean p99 of 3 to 4 ms | 99.6, 94.7, 99.7 | 0 | 9,971, 9,912, 10,036, with **28 to 61 ms** | 99.3, 98.8, 99.8 | 0 |
| 14,000 | All | 99.8, 62, 96 | 0 | **13,448, 13,693, 13,901** | 99.5, 99.9, 99.9 | 0 |
| 18,000 | All | 95, 52, 57 | 0 | 14,206, 16,789, 17,590 | 100, 99.7, 99.3 | 0 |
| 36,000 | 35,125, 31,746, 31,815 | 2.8, 2.5, 0.2 | 17, 21, 33 | 15,757, 19,098, 18,581 | 100, 99.7, 99.9 | 0 |
| 72,000 | 42,509, 40,715, 42,349 | 2.7, 1.5, 3.1 | 100, 53, 71 | 14,967, 20,944, 21,344 | 99.6, 96.3, 98.9 | 0 |
| A quarter of the national load on 4 cores: p99, ms | 125, 34, 31 | 99.7, 99.8, 100 | 0 | **279, 240, 68** | 99.4, 99.6, 99.9 | 0 |

The workers were safe, but it was **a regression below the capacity.** The period stayed long after the clients had connected, or after any short wait. The likely cause is that a hub's worker also waits for other workers,
which no pause of the servers cures; that run did not record the signal. These changes followed, and were not measured separately:

- The period falls while an eighth of the CPUs is idle. With the quick decrease, that made a heavy overload oscillate (81% of the neighbors), so it falls at a fifth of the rate while the rate of requests is unusual.
- It exceeds 4 ms only if the workers wait for 45% of their time. Below that, updates give way first.
- A pause follows three iterations instead of one. A post on a new connection needs about twelve, and a small pool of connections gets three turns.
- A server does not pause while its clients reconnect, and only briefly while a handshake waits. Its pauses had taken 15 to 37% of the first seconds of a [storm](reconnect-storms.md).
- A quiet server reports every 2 s, and does not update the period. Reporting each second had cost an idle small site 2 to 3%.

## The shipped design against 0.7.0
These are three rounds of 17aebb9c and 7d11c5b2 side by side, which swapped their cores each round. The machine was busy with the reference load and three testers, and the regions were on tmpfs.
0.7.0 missed the service level at the lowest rate already, so **its capacity there was under 11,000 requests/s,** and the rates are at least 1.3, 2.5 and 5 times that.

| Offered, for 20 to 25 s | Version | Answers/s | Small sites' neighbors, % | Their updates, % | Failed posts | Slowest post, s | Mean p99, ms |
|---|---|---|---|---|---|---|---|
| 11,000 | 0.7.0 | All | 54, 67, 80 | 78, 83, 90 | 0 | 2.6, 1.7, 1.9 | 8, 5, 10 |
| | Now | 99.8% | 99.7, 88, 97.5 | 97, 88, 94 | 0 | 0.5, 1.7, 1.5 | 40, 11, 49 |
| 14,000 | 0.7.0 | All | 40, 13, 35 | 26, 11, 54 | 0 | 4.2, 3.2, 2.3 | 14, 8, 19 |
| | Now | All | 99.9, 90, 99.6 | 98, 100, 96 | 0 | 1.4, 1.1, 1.7 | 45, 73, 91 |
| 28,000 | 0.7.0 | 22,760, 26,000, 27,957 | 3, 2, 12 | 3, 5, 9 | 44, 33, 2 | 15, 12, 5 | 141, 100, 28 |
| | Now | 22,571, 23,501, 26,355 | 95, 94, 96 | 93, 100, 96 | 0 | 1.1, 1.1, 2.1 | 172, 173, 135 |
| 56,000 | 0.7.0 | 31,275, 33,700, 40,343 | 3, 3, 4 | 2, 1, 2 | 37, 77, 51 | 10, 12, 13 | 44, 100, 93 |
| | Now | 23,825, 25,456, 30,543 | 99, 93, 96 | 96, 97, 93 | 0 | 1.1, 1.3, 0.9 | 179, 173, 139 |

At 56,000, the hub answered 47 to 51% of its requests and the others 40 to 56%; with 0.7.0 those were 5 to 25% and 70 to 85%. In the first 3 s after it, the small sites used 99 to 100% of their neighbors and kept 97% or more of their updates, against 0 and 1 to 3%.
The latency was back in one round only, since 11,000 was still beyond the capacity. In round 2, the two phases at 11,000 after the higher rates had only 71 and 86% of the neighbors.
The script times a post's reply, and not its forecast. It has one token per site, so the turns of tokens have only a unit test.

## The reference load without slack
These are runs of `reference_load --https` on the busy machine, where the cores without requests varied from 3.1 to 4.8. None held the service level, and the noise exceeds the differences on 6 cores.

| Cores | Version | Used | p99, ms | Errors, % | Neighbors, % | The slowest site's updates, % |
|---|---|---|---|---|---|---|
| 5 | 0.7.0 | 4.9, 4.8 | 912, 930 | 0 | 14, 15 | 2, 4 |
| 5 | 7d11c5b2 | 4.5, 4.6, 4.6 | 2,267, 2,454, 2,223 | 3.2, 7.9, 1.8 | 72, 72, 81 | 40, 41, 48 |
| 6 | 0.7.0 | 4.7 | 3.2 | 0 | 91 | 93 |
| 6 | 7d11c5b2 | 4.7, 4.5, 4.7 | **1,410**, 3.9, **1,438** | 0.09, 0, 0.11 | 82, 92, 87 | 65, 92, 75 |
| 6 | 9e7f5d74 | 4.8, 4.5 | 25, 14 | 0 | 77, 85 | 70, 82 |

**A regression on 6 cores is not excluded.** A burst that outlasts the reserve raises the period, although the servers use only a third of the CPUs, and pausing them gains little. 9e7f5d74 therefore stopped the period at 20 ms while the rate was usual.
Its reader showed that a flood of costly requests is answered at no more than the usual rate, and then starved the workers for good. The stop now also needs the servers to use at most 45% of the CPUs (4aa013ca).
A unit test covers that. The reader's script then kept 64 to 100% of the neighbors, but it did not learn the high usual rate that the fault needs.

## Limits
- Sites share the period only if they have the same user, the same set of CPUs and the same `/dev/shm`. Sites in separate containers protect only their own workers.
- A container's CPU quota is not read. A site that is throttled by its quota while the CPUs are idle never pauses. That case was not run.
- The signal misses a hub's own servers, which wait among hundreds of others of equal weight. At a quarter of the national load on 4 busy cores, one of them ran for 17% of its time and waited for 27%. In its stalls, it waited for 79%.
  That is the tail of the national load, and it costs a replicated hub its leases ([RP25](bugs/bug-rp25-starved-replicas.md)). A lower weight for the small sites' servers is the next thing to try.
- Stolen time is not counted, so the shares are wrong on a host that withholds much ([the national load](where-the-time-goes.md#after-the-work-on-overload-ddd6788f)).
- A rise of the rate by under 25% counts as a burst for 8 s. In one run of 9e7f5d74, a step from 14,000 to 17,000 requests/s left the small sites 62% of their neighbors over 25 s. That run had 96% at 28,000, and 86% at 56,000.
- A flood at one site lengthens the latency at the busy sites that share its CPUs, by the period.

## A CPU quota

The control ignores a control group's quota, so we expected a flood to starve the worker there. It does not. The processes run on different idle CPUs until the group is throttled,
so the worker loses its low weight, and a throttled server never looks busy enough for the site to add many more.

One site of 2,000 detectors ran on a865c073 with 32 allowed CPUs of a busy machine, under 60,000 requests/s for 40 s. It had no neighbors. These are single runs.

| Quota, cores | Clients | Servers | Answers/s | Updates kept, % | Slowest post of all detectors, s |
|---|---|---|---|---|---|
| 1 | 2,000 | 2 | 16,800 | 100 | 0.5 |
| 1 | 12,000 | 3 | 17,600 | 100 | 1.5 |
| 0.25 | 2,000 | 1 | 2,700 | 98 | 2.9 |

No post failed, so the plan to limit the number of servers by the quota was dropped. Many sites under one quota were not tried.

## The reference load on six cores

Three alternating runs of each version, on six cores of a machine that ran nothing else. None held the service level.

| | 0.7.0 | 4aa013ca |
|---|---|---|
| p99, ms | 47.7, 2.9, 1.9 | 22.5, 18.8, 3.9 |
| Updates that the slowest site kept, % | 41.6, 77.5, 77.0 | 82.2, 84.5, 91.9 |
| Neighbors used, % | 71, 87, 81 | 87, 88, 93 |
| Cores used | 5.72, 5.20, 4.98 | 5.22, 5.01, 4.92 |
| Cores without requests, over 5 s soon after the start | 3.24, 2.68, 3.00 | 3.27, 3.87, 2.86 |
| Memory per site, MB | 59 | 63 |
| Time that the host withheld, s | 119, 3, 7 | 19, 1, 2 |

The pauses buy updates and neighbors with latency: on a quiet host, the p99 rose from 2 or 3 ms to between 4 and 19.
