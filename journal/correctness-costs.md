# What the fixes of 0.6.0 cost

02e13fc (0.5.0) and c5ad65a ran alternately, three times each, on a 32-vCPU AMD EPYC VM that ran nothing else. c5ad65a has the
large fixes, but not those of the regressions that their tests found afterwards. The host was busy in the first two pairs: the VM's
CPUs waited 68 to 203 s per run, against 12 s in the third.

`python -m benchmarks.reference_load --site-cpus 0-7 --start-cpus 0-31`:

| | 0.5.0 | c5ad65a |
|---|---|---|
| p99, ms | 0.87, 0.81, 0.68 | 1.27, 0.70, 0.59 |
| Failed requests; violations of P3 to P5 | 0 | 0 |
| Updates of the slowest site, % (target 95) | 95.3, 94.4, 96.8 | 94.4, 94.4, 96.8 |
| Neighbors used, % (target 97) | 98.5, 97.9, 99.1 | 96.6, 97.7, 99.3 |
| Longest time from a post to its forecast, s | 0.9, 1.2, 0.7 | 3.9, 2.5, 0.6 |
| Cores | 5.10, 5.04, 4.93 | 5.31, 5.18, 4.77 |
| Memory per site, MB | 67, 67, 67 | 77, 77, 77 |
| From `cluster up` until all are joint, s | 23.6, 16.8, 15.0 | 24.3, 25.4, 23.2 |
| Runs that meet the service level | 2 of 3 | 1 of 3 |

`python -m verification.commands DIR kill pause hang --rounds 1`, seconds without a post, and without a step:

| | 0.5.0 | c5ad65a |
|---|---|---|
| Killed | 0.7, 0.8, 2.7; 0.8, 0.9, 2.7 | 2.6, 0.8, 0.8; 2.7, 0.8, 0.9 |
| Paused | 1.7, 1.4, 1.2; 1.2, 1.5, 1.0 | 2.1, 1.7, 1.6; 0.9, 1.1, 1.2 |
| Hung worker | 0.8, 1.3, 1.3; 3.4, 3.1, 3.2 | 0.7, 1.6, 1.2; 3.7, 3.7, 3.7 |

Memory, the start and the handover from a hung worker cost more. The rest overlaps. Nothing was tuned. The costs in availability,
disk and accuracy are in the files of their bugs.

The fixes after 2cf0886 were not benchmarked this way. They add 4 bytes to a frame, and hold a restarted site's posts for 0.6 s (RP6). In a
new detector's first 3 hours, the error of speeds rises by 3 to 8%, and that of occupancies by 18% (FC32).

The fixes after 2ea76d5 were timed against it on a shared machine:

- A post at a replica with a full log takes 21 to 24 ms instead of 15 to 16, because each write verifies the log's pages (RP41).
- A feed that corrects every sum of parts by a whole value takes 6 to 10 ms of CPU per post instead of 5 to 6 (SJ1).
- In a new detector's first 3 hours, the error rises by a further 2 to 16% at low counts (FZ7).

The fixes after 22b4bd3 were not benchmarked as a whole. Their own measurements, each from one run on a shared machine:

- `/v1/series` takes 0.3 to 0.5 s instead of 0.02 s for a range before `history_days` (FU5).
- A repeated post over 40 changes that mix parts and whole values takes 0.54 s of CPU instead of 0.27 s (ST54).
- A 4 MB import at a follower takes 121 s instead of 110 s at 1 Mbit/s (PA5). A step reads its thread's CPU wait twice, for 14 µs each (SQ2).
- Of 2,466 hard inputs, 43 more need an option, and 340 fewer are stored wrongly. A change from 15 to 5 minutes is rejected on 10 of 120 days instead of 4 (IR8).
- A follower with a full or stalled disk stops serving at any change of the manifest (AL7).
- Optional fields were added to version 3 of the reading store, checkpoint, replica log and replica wire, which no release has yet.
