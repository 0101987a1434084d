# The reference load on fewer cores, and its disk writes

## Problem
The targets are the service level on 5 cores, 3.5 cores used, 2.1 ms per update, a burst of 12 ms, 2 GB a day, 55 MB, and 20 s until 400 killed workers are joint.
**The writes and the restart meet theirs. All others are missed,** and no change that was tried made a step cheaper.

## Seven cores
`benchmarks.reference_load --https --start-cpus 0-31 --site-cpus 0-6 --client-cpus 8-15` ran on a 32-vCPU AMD EPYC VM that ran nothing else, with the commits alternating.
Each run was followed by `worker_restart --rounds 1` and by `reference_load --site-cpus 0-15 --restart 1 --duration 39` on its region.

| | 4e66b3e4 | 8597afd3 |
|---|---|---|
| Service level held | No, no, no | No, yes, no |
| Seconds that the vCPUs waited for the host, in all three commands | 89, 38, 19 | 53, 4, 24 |
| Slowest site's updates, % | 92.8, 94.7, 94.7 | 92.4, 96.2, 94.9 |
| Neighbors used, % | 92.7, 94.3, 95.1 | 91.3, 98.0, 97.5 |
| p50; p99; p99.9, ms | 0.25 to 0.28; 2.5, 1.6, 1.4; 32, 7, 10 | 0.24 to 0.28; 5.2, 1.0, 2.1; 169, 7, 139 |
| Longest time from an acknowledgment to its forecast, s | 10 (the probe's timeout), 0.5, 0.5 | 1.5, 0.7, 0.5 |
| Cores used | 5.4, 5.4, 5.0 | 5.4, 4.8, 5.0 |
| Of these, by the servers | 2.5, 2.5, 2.3 | 2.4, 2.2, 2.2 |
| CPU per update, ms | 3.8, 4.5, 3.3 | 3.4, 3.3, 3.5 |
| GB a day | 2.2, 2.1, 1.8 | 1.9, 1.7, 1.8 |
| MB per site | 61, 59, 60 | 59, 57, 58 |
| Killed workers on 8 cores, until all are joint, s | 16.9, 13.6, 13.7 | 13.9, 13.0, 14.4 |
| Killed sites on 16 cores, until all are joint, s | 13.3, 13.1, 11.2 | 12.9, 14.0, 12.3 |

The one run that held had the quietest host. So the table shows no gain in CPU time, and eight cores remain the fewest that held three times. Six were not tried.
Two of the newer commit's runs had a p99.9 of over 130 ms, which no run of the older one had. The cause is unknown.

**What stands in the way.** The burst is 400 times 18 ms, or 7 core-seconds, beside a steady 4.7 to 5.2 cores. The limit of 97% allows 1.8 s a minute without neighbors, and the allowed shedding frees about 2.5 core-seconds.
The rest needs about 2.5 free cores, which gives the 7 to 8 that were measured. Five cores therefore need a steady load of about 3 even with a burst of 12 ms. The servers alone take 2.2, at 110 µs per request.
The [roofline of a step](step-profile.md) is 1 ms, or 0.8 cores, so five cores are about the limit of compiled steps beside these servers.

## Where a step's time goes
These are timers around every function (`experiments/step_profile/`), at 8 of 200 sites on 4 overloaded cores. They made an update in 63% of their steps, so training is understated.

| Part | Share of the worker, % |
|---|---|
| Training and encoding | 18 |
| Receiving | 16 |
| Saving, of which the write and its flush are 6 | 13 |
| Selecting and sending | 12 |
| Forecasts and the checkpoint | 11 |
| The publication and the status | 8 |
| Preparing batches | 7 |
| Posts, maintenance and the archive | 6 |
| The loop and the rest | 9 |

Apart from that write and the member's compiled pass, no function has 3% as its own time. A step thread is scheduled 5.5 times per step, and has 27 page faults.

## Rejected
`experiments/paired_steps/` lets each of 70 workers draw a variant every 8 steps. The figures are differences of a worker's medians, for a step of 5,190 µs on a busy machine.

| Option | µs per step | Reason |
|---|---|---|
| No change, as a control | +72 ± 43 | |
| Write the step log with `O_DIRECT` | +16 ± 40 | No gain |
| Omit two `stat` calls and two reads of `schedstat`, as a bound | -133 ± 40 | They detect a removed store, a new block and a slow disk. |

- **A wrong result.** With `O_DIRECT` on a random third of 105 sites, that third was 5 to 7% cheaper. It was as much cheaper without the change: thirds differ by that much. Variants must rotate, or share a process.
  That probe also corrupted its sites' logs, since it mapped its shared buffer before the launcher's fork. All 35 sites reported that at their next start.
- **Debian's optimized Python 3.11** gained nothing against an unoptimized build, with the thirds rotated: it took 1 to 3% longer. [An earlier trial](step-cost.md) of another build had gained 12%.

## The writes
| Source | Finding | Decision |
|---|---|---|
| The pool ledger | A young site records new pools in one step of 27, and logged the whole array of 10 to 20 KB each time. By arithmetic that is 0.1 GB a day. | It is logged as a patch, of 0.1 to 1.6 KB. |
| A post | It passes 29 KB to `write`, and is counted as 70 to 336 KB, which is 0.25 GB a day. The likely cause is [large folios](large-history.md) from the import of the history, whose size varies by run. | Not changed. Only a large store evicts them. A small one would have to be read from the disk again at each start. |

The runs above differ by 0.3 GB in their medians, and their ranges overlap. The patch explains only a third of that.

## Memory
A worker's own allocations are 9 MB, of which none is over 1.1 MB. But it has 33 MB of private anonymous pages, and its server 13 MB. Of those, 10 and 8 MB are byte for byte equal to another site's:
they were copied when a reference count changed, and changed back. Sharing them again would save a third of a site's memory. That needs the kernel's KSM, which only the machine's owner can enable, and was not tried.

## A restart on saturated cores
`reference_load --https --sites 100 --rate 5000 --connections 1000 --restart 0.1` ran three times on 2 cores of a busy machine, on which the slowest site kept under 2% of its updates.
The killed sites served after 30 s once, and not within 40 s twice. They were never all joint. Release 0.5.0 took 30 and 38 s with 400 sites on 5 cores.
