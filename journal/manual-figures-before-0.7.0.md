# Figures that left the manual in 0.7.0

The manual states each figure once, for the current release, and with its method. These did not meet that rule. [Serving figures](serving-figures-before-0.7.0.md) have a file of their own.

## Replicas

These figures are from release 0.6.0.
`splitcast simulate --replicas --schedules 10000` runs the protocol under concurrent commands and overlapping faults, and finds
no violation. `python -m verification.commands DIR --rounds 4` does the same with real processes, one fault at a time. On a shared
AMD EPYC VM, none of 165,359 answers contradicted one of its 3,887 successful commands, and a problem named every failed replica.

| Worst of 4 rounds | Killed | Paused | Hung worker | Full disk | Corrupt store |
|---|---|---|---|---|---|
| Seconds without an acknowledged post | 1.0 | 1.2 | 1.7 | 1.3 | 0.5 |
| Seconds without a new step | 1.3 | 1.2 | 3.3 | 1.4 | 1.6 |

`python -m benchmarks.replica_costs` measures a site of 50 detectors and 28 days without requests, on the same VM. The CPU times omit the check of the
log's pages, which adds up to 17 ms/s. A replica with an empty disk serves 2.3 to 3.8 s after its start.

| | CPU time, ms/s | Sent to each follower, KB/s | Written to disk, KB/s | Memory, MB |
|---|---|---|---|---|
| Trainer with two followers | 20 | 135 | 290 | 102 |
| Follower | 8 | | 290 | 96 |
| Site without replicas | 9 | | 127 | 67 |

The following figures are from release 0.4.0, on one-core VMs with HTTPS and `python -m benchmarks.load_generator`. There was
no error or wrong answer. Most of the 400-site runs had no live feed.

| Load | Result |
|---|---|
| One site on 1, 3 and 8 VMs, saturated | 4,400, 12,900 and 31,500 requests/s |
| 400 sites on 100 VMs, the busiest 20 replicated; 20,000 requests/s with a Zipf distribution over the sites | p99 11.5-12.9 ms. Without replicas it is 60 ms, and nginx under a uniform load has 9.2-12.7 ms. |
| The same while 10 VMs lose power, for sites that keep a majority | p99 13.7 ms; slowest 1.1 s |
| 30,000 and 50,000 requests/s | p99 18 and 47-83 ms |
| 3,000 requests/s from `python -m benchmarks.client_load`, while one of three VMs is killed, paused, cut off or loses power | None failed or took 2 s. No answer for at most 0.9 s, and joint again after 2.6 s. |
| The same while two or all lose power | Serving 4.2 s after their start |

## Others

| Page | Figure | Why it left |
|---|---|---|
| architecture.md | A worker that is a new interpreter costs its site about 23 MB more. Recording a compiled function takes 1 to 30 ms. | No command measures them. |
| stored-readings.md | Screening a block again takes about 2 s. | It had no method, and a whole block [takes 2.5 to 2.9 s](post-bursts.md#starts). |
| membership.md | A lost relay's edges move in 9 to 12 s. | verification.md has that measurement. |
| screening.md | A scattered post waits for up to 13 s, and at most about 2 minutes. | model.md has it. |
| testing.md | The national load needs 20 GB of disk. | The hub's store and history files alone take 25 GB. |
| dashboard.md | The gain report's interval covers 92 to 95% in simulation. | It is an [earlier experiment's](forecast-archive.md). A test still requires 90 to 98.5%. |

## Measured again

These ran on one core of a busy AMD EPYC VM.

| | The manual had | 0.7.0 |
|---|---|---|
| Importing 2 million rows; without `bulk`, s | 2.1 to 2.6; 6.5 to 9.3 | 5.1 to 6.3; 13 to 17. CPU time: 3.2 to 4.5; 11 to 15. |
| A day of the archive at 50 and 2,000 detectors, MB; its slowest JSON page, ms | 3.4, 85; 125 | 3.7, 77; 290. An earlier run with 35 days, on a shared core, had 412 ms. |
| Routes on METR-LA: error; coverage, % | 3.6, 4.2, 5.0; 79, 80, 81 | 3.7, 4.3, 5.0; 80, 81, 82 |
| Routes on PEMS04: coverage, % | 87, 87, 88 | 88, 88, 88 |
| Routes on PEMS08: coverage, % | 89, 90, 92 | 90, 91, 93 |

The slower import and page are the machine's. In alternating runs, an import took 5.1, 4.7 and 5.6 CPU seconds with 0.6.0, and 5.6, 4.5 and 4.7 with 0.7.0. A page took 145, 76 and 91 ms, against 92 and 138.

`benchmarks.replica_costs` also times failovers, and the other replicas' answers paused for at most 0.24 s. With all 11 sites and replicas and the benchmark's polling on one core, new joint steps came 5.5 to 51 s after
a killed trainer, which is [SV23](bugs/bug-sv23-p8-check-fails.md). The second of those runs was stopped after 200 s. On two cores they came after 3.7 to 4.5 s, and an erased replica served after 4.3 to 5.5 s.
