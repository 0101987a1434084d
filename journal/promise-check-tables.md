# Tables of the promise check at `7363543` and `206f72f`

No run of real sites found a wrong forecast, a step that went backward, a repeated gradient, or a lost reading on a surviving disk.
**The check of P8 fails:** in about 1% of its cases a healthy site kept less than 95% of its updates, although it answered every request.

All sites ran on 25 one-core AMD EPYC VMs, without root and over HTTPS, each as its own `splitcast site run` with 50 detectors
and 28 days of history. The VMs' network is tunneled on the same core, and their speed varies by up to a factor of 2.

## Faults under load

The region had 84 sites, of which the 8 busiest had three replicas each. Clients sent 5,000 requests/s for 480 s with a Zipf
distribution, and every second site's feed had defects. The run crossed midnight. These faults followed one another:

- On three machines each, whole sites, workers alone and servers alone were killed, and likewise paused.
- The network was split into halves for 30 s.
- Three machines lost power while their disks were slow, three had their sites' stores erased, and then all lost power.

A site is **healthy** during a fault if none of its processes or disks is hit. A **case** is one healthy site during one fault and the
10 s after it. An **update** is a step that trains, and a site should save two per second.

| | Run 1 | Run 2 |
|---|---|---|
| Responses that violate P3, P4 or P5 | 0 of 2.3 million | 0 of 2.3 million |
| Wrong values, at 11 sites | 0 of 7,378 | 0 of 7,371 |
| Reported steps that are not on disk (P1) | 0 of 38,000 | 0 of 38,211 |
| Gradients applied twice (P2) | 0 of 418,614 | 0 of 400,923 |
| Most peer bytes in 1 s, and in 10 s (P7) | 22,918; 162,610 | 23,116; 163,196 |
| Acknowledged readings lost, except by erased sites without replicas (P9) | 0 of 66,943 | 0 of 67,170 |
| Failed requests of healthy sites (P8) | 0 of 680,213 | 0 of 684,560 |
| **Cases under 95% of the updates (P8)** | **6 of 647**; lowest 42% | **6 of 647**; lowest 75% |
| Failed requests of sites whose workers were killed or paused | 0 of 18,511 | 0 of 18,503 |
| Longest time without an answer from a site that kept a majority of its replicas | 0.33 s | 0.29 s |
| Time from a restart until the slowest site served, per fault | **6.0 to 13.2 s** | **5.4 to 13.9 s** |

The four lowest cases of run 1 were on one machine, whose replica had just taken over the busiest site's training and half of its
requests. In run 2, four cases were on machines with replicas of the three busiest sites, which had no idle time in some seconds.
The cause of the other four, which kept about 90%, is unknown. Restarts miss their target of 5 s when three to six sites start on one core.

## A saturated machine

In a region of 100 sites, four per machine, each site got 50 requests/s and a live feed. Two machines also got a flood of
requests for 30 s. They [shed](../docs/performance.md#overload) their own updates, and no site on another machine lost any.
Where a cell has two figures, they are those of the two machines.

| Requests/s of the flood, per machine | 3,000 | 6,000 | 12,000 |
|---|---|---|---|
| Updates kept by the 92 other sites, 39 of them neighbors | 100% | 100% | 100% |
| Updates kept by the slowest flooded site | 10%; 30% | 10%; 17% | 5%; 5% |
| Steps saved by the slowest flooded site | 88%; 98% | 20%; 80% | 27%; 73% |
| Forecasts of flooded sites that were `local_only` | 15%; 2% | 75%; 30% | 78%; 39% |
| Requests of the flood that failed, with a timeout of 2 s | 0 | 0 | 32%; 13% |
| Failed requests of all other clients | 0 | 0 | 0 |
| p99 latency of those clients at flooded sites | 72; 54 ms | 257; 219 ms | 228; 169 ms |
| Slowest post of a reading to a flooded site; none failed | 1.9 s | 3.4 s | 4.9 s |
| Time from the end of the flood until the last shed update | 3.5 s | 4 s | 6 s |

## Other checks, and what was not checked

The content of packets (P6) was checked only by the [fault harness](../docs/testing.md#fault-harness) on one machine, with 12 sites, killed workers,
a power loss and a partition. All 11,688 payloads decrypted to fixed-size records without readings. Full or stalled disks,
restored backups, slow networks and regions of 400 sites were not checked on several machines.
