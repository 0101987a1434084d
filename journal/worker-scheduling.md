# Scheduling 400 workers on a few cores

## Problem
On 5 and 6 cores training shed far more than the mean load explained, and the CPUs were only 90% busy. Workers had `SCHED_IDLE`.

## Method
`experiments/worker_policies.py` changes the policy of one running region of 400 sites, and measures 30 s of the reference load around
one burst of posts. The sites had 6 cores of a Zen 4 VM whose other cores were in use, so only neighboring rows compare. Rows are in the
order of the runs.

| Policy, nice | Slice of the step thread and of the others, ms | Updates/s of 800 | Slowest site, % | Neighbors, % | Servers' cores | p99, ms |
|---|---|---|---|---|---|---|
| `SCHED_BATCH`, 19 | 20, 20 | 456 | 42 | 74 | 1.92 | 27 |
| `SCHED_IDLE` | default | 379 | 24 | 75 | 2.08 | 23 |
| `SCHED_BATCH`, 19 | 20, 20 | 568 | 60 | 76 | 1.84 | 7.1 |
| `SCHED_IDLE` | 20, 20 | 446 | 41 | 76 | 2.04 | 2.8 |
| `SCHED_BATCH`, 19 | 100, 100 | 580 | 63 | 77 | 1.89 | 3.9 |
| **`SCHED_BATCH`, 19** | **5, 20** | 610 | 55 | 80 | 1.82 | 2.3 |

On 7 cores, plain nice 19 with slices of 4 and 60 ms lay between the two: 648 updates/s, against 617 with `SCHED_IDLE` and 713 with `SCHED_BATCH`.

We did not expect the servers to get cheaper. The likely cause is that the kernel counts a CPU with only `SCHED_IDLE` work as idle,
and wakes a server there, so that both lose their caches. A worker's weight is now 15 instead of 3, against a server's 1,024.

## Wrong guesses
- **Timed waits for the GIL flood the scheduler in a burst.** The machine had 150,000 context switches a second then, but the sites'
  cores had 40,000, as at any time under load. The rest were presumably the feed's 400 threads.
- **The scheduler loses the neighbors.** No policy moved them by more than 5 points. A timeline of one minute shows the run queue growing
  from 120 to 840 threads for 4.5 s, and draining for 4.5 s more. That is the work of the posts themselves.

## Less code per frame
`Instant` and `SendWindow` became structs, the outbox keeps its slots in queues instead of sorting them, and the transport's timers
return at once while every edge is open. Together with the policy, and not separated from it, a step fell from 4.24 to 4.11 ms
(`experiments/step_cost/compare.py`, one run).

A sampled profile of that run, in percent of the workers' CPU time:

| The update's NumPy calls | Preparing batches and forecasts | TLS and sockets | Transport, protocol and engine | The durable write | Delta | Publication | Sleeping and waking | The rest |
|---|---|---|---|---|---|---|---|---|
| 21 | 11 | 12 | 17 | 10 | 5 | 6 | 7 | 11 |

No function of the transport, the protocol or the engine has 2%. Removing all of their Python would leave 3.4 ms on this host.

## The reference load
This entry's changes together with those of update-cost.md, cold-requests.md and minute-burst.md. Alternating runs on 8 idle cores:

| | p99, ms | Slowest site, % | Neighbors, % | Cores | Servers' cores | Idle ms per update | Service level |
|---|---|---|---|---|---|---|---|
| 09ff6ef | 0.70, 0.64, 0.66 | 92.7, 94.2, 94.96 | 95.7, 97.3, 97.5 | 5.50, 5.12, 5.34 | 1.96, 1.85, 1.94 | 4.23, 3.80, 3.81 | 0 of 3 |
| c5d630f | 0.58, 0.52, 0.58 | 96.9, 97.6, 96.1 | 99.2, 99.9, 99.3 | 4.63, 4.56, 4.72 | 1.64, 1.65, 1.67 | 3.67, 3.27, 3.66 | 3 of 3 |

09ff6ef has the freshness probe that fails at night, but also misses on updates. In an earlier comparison, with b311b5b, the host
withheld 36 to 332 CPU-seconds per run. Neither commit held the service level there: p99 was 44 to 69 ms before and 42 to 83 after, with 91 to 583
and 630 to 767 updates a second.
