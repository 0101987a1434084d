# Idle measurements of hubs, blocks and the small step record

The builders measured on a machine with a load average of 30 to 400. These runs are from a 32-vCPU AMD EPYC VM that ran nothing else.

## The reference load

`benchmarks.reference_load --https --site-cpus 0-7 --client-cpus 8-15 --start-cpus 0-31`, alternating with 42f09c94.

| Commit | Service level | Cores | CPU per update, ms | Slowest site's updates, % | GB a day | MB | Start, s |
|---|---|---|---|---|---|---|---|
| 42f09c94 | 1 of 3 | 5.4, 5.5, 6.3 | 5.3, 3.8, 3.9 | 96, 92, 89 | 13 to 14 | 77 | 23 to 31 |
| e5b3cfbf | 0 of 3 | 6.2, 5.5, 5.7 | 3.7, 3.7, 4.9 | 85, 93, 93 | 1.6 to 1.8 | 58 | 20 to 21 |
| 42f09c94 | 0 of 3 | 5.9, 5.9, 5.8 | 4.5, 3.8, 3.9 | 93, 90, 93 | 13 to 14 | 77 | 23 to 30 |
| f3509b21 | 0 of 3 | 6.1, 5.4, 5.9 | 4.7, 4.0, 6.6 | 88, 93, 88 | 1.8 to 1.9 | 58 | 37 to 39 |

- The first comparison found a violation of P4 in every run, which no test and no smaller run had shown ([the cause](bugs/wire-review.md)). The second had none.
- Four rewrites together gained no CPU ([the profile](step-profile.md)). The expected gains of the probes, 0.45 and 0.9 ms, did not survive the general code.
- Between the two commits, the learned reliability arrived, which nearly doubled the first start. The second commit's CPU per update is probably higher too, but its
  vCPUs also waited longer for the host: 16 to 19 s per run, against 4 to 10 s.

## Other runs

Each row is one run, unless it lists several figures.

| Command | Commit | Result |
|---|---|---|
| `worker_restart` | a2d07fc9 | First start 112 s. All 400 joint 18.2, 17.1 and 16.7 s after their workers were killed. |
| `hub_edges DIR 100 --duration 75` | a2d07fc9 | 100% fresh inputs, 15 batches a minute on the worst edge, 21.2 ms per step, no violation |
| `busy_site throughput --duration 8` | a2d07fc9 | 156,000, 169,000 and 168,000 requests/s, which is 0.98 to 1.13 times nginx. So nginx misses 250,000 on these cores too. |
| `busy_site clients` | c1bd1a46 | p99 12.7 ms; at the hub 136 ms, and 295 ms for the whole site |
| The same, after extra servers render before they accept clients; three runs | 728c85af | p99 25, 11 and 12 ms; at the hub 15, 24 and 12 ms, and 176, 105 and 83 ms for the whole site |
| `large_site --detectors 20000 --site-cpus 0-3` | c1bd1a46 | It ended without figures, because the old correction got 503 after 5 s. |
| `reference_load --national --site-cpus 0-15 --client-cpus 16-27 --start-cpus 0-31 --duration 75 --start-timeout 300 --idle 5` | 7fd025c5 | 14.4 cores, p99 2.1 s, 2.8% errors, 1% of the neighbors used, 1.5% of the slowest site's updates, and 2% of the hub's connections open |

The national run counted 951,857 invalid responses. Those printed were the hub's, and very likely blocks that were still `warming_up` ([the check](national-load.md)). Only a new run can prove that.
Its vCPUs waited 552 s for the host in all, and no profile was taken.

## What to do first

1. Profile the national load on an idle machine, after the hub has loaded. Its servers alone may leave too little of 16 cores for the workers.
2. Make a scattered post cost only its own detectors, and not every block that it touches.
3. Make the first screening cheaper, or let the reliability check of old days follow the start.
4. Cut the minute's burst, which decides the reference load's service level.

## After the generated code and the cheaper burst
The same command on the same kind of VM, with the two commits alternating. Each commit's vCPUs waited 5 to 82 s per run for the host.

| Commit | Service level | Cores | CPU per update, ms | Slowest site's updates, % | Neighbors, % | p99, ms | GB a day | Start, s |
|---|---|---|---|---|---|---|---|---|
| 4444bc7d | 0 of 3 | 5.6, 5.6, 5.7 | 4.0, 6.4, 3.9 | 91.5, 92.8, 93.5 | 95.6, 96.1, 97.3 | 14, 1.1, 18 | 1.6, 1.9, 1.8 | 47, 40, 39 |
| 0295d02c | 3 of 3 | 5.0, 5.2, 5.2 | 3.9, 3.4, 3.5 | 96.4, 95.2, 95.8 | 98.4, 98.2, 97.4 | 1.3, 1.4, 2.3 | 2.1, 2.1, 2.1 | 36, 30, 33 |

The CPU per update is from 10 s without requests, which may include a minute's burst. The writes rose above the target of 2 GB; the cause was not looked for.
Release 0.5.0 over HTTP kept 85, 81 and 25% of the slowest site's updates on 6, 5 and 4 cores. Fewer than 8 cores were not tried with this commit.

## The release
Three comparisons with `python -m benchmarks.reference_load --https` on the same kind of VM. Rows are in the order of the runs. No run with figures had a violation. "Wait" is the vCPUs' wait for the host.

- A: `--site-cpus 0-7 --client-cpus 8-15 --processes 4`, against the first working version
- B: `--sites 1000 --rate 100000 --site-cpus 0-21 --client-cpus 22-31 --processes 9 --start-cpus 0-31 --start-timeout 200 --idle 5`, under `timeout 250`
- C: `--site-cpus 0-7 --client-cpus 8-15 --start-cpus 0-31 --idle 5`, against 0.6.0

| | Commit | Service level | Cores; servers | p50; p99; p99.9, ms | Errors, % | Slowest site's updates; neighbors, % | CPU per update, ms | GB a day | MB | Start, s | Sent late, % | Wait, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| A | 4996c0d1 | Aborted: no status response | | | | | | | | | | 82 |
| A | 1e559dab | Yes | 4.99; 2.33 | 0.24; 0.93; 2.8 | 0 | 96.5; 99.8 | 3.36 | 1.6 | 60 | 86 | 0.13 | 1.1 |
| A | 4996c0d1 | Aborted: no status response | | | | | | | | | | 34 |
| A | 1e559dab | Yes | 5.08; 2.40 | 0.24; 0.95; 8.2 | 0 | 95.8; 98.9 | 3.23 | 1.7 | 57 | 76 | 0.05 | 0.6 |
| A | 4996c0d1 | No | 7.95 | 65; 2,710; 3,437 | 20.5 | 59.2; 75.5 | 7.37 | | 52 | 120 | 1.4 | 10 |
| A | 1e559dab | No | 5.34; 2.49 | 0.26; 1.55; 8.0 | 0 | 95.6; 96.0 | 4.47 | 1.8 | 57 | 78 | 0.18 | 4.2 |
| B | 4e66b3e4 | Timed out | | | | | | | | | | 423 |
| B | f32824f1 | Timed out | | | | | | | | | | 359 |
| B | 4e66b3e4 | No | 17.4; 10.1 | 0.41; 859; 1,718 | 0 | 97.3; 100.0 | 3.96 | 1.8 | 60 | 83 | 22 | 64 |
| B | f32824f1 | No | 18.3; 10.3 | 0.41; 1,496; 2,267 | 0.07 | 93.0; 98.7 | 3.43 | 1.7 | 59 | 70 | 19 | 1.4 |
| B | 4e66b3e4 | No | 18.9; 10.3 | 0.61; 1,974; 2,406 | 0.19 | 93.2; 97.1 | 3.62 | 1.9 | 60 | 80 | 25 | 4.3 |
| B | f32824f1 | No | 20.3; 10.9 | 0.45; 119; 397 | 0 | 81.9; 53.0 | 3.70 | 1.7 | 62 | 80 | 12 | 4.3 |
| C | 42f09c94 | No | 5.91; 2.44 | 0.28; 1.68; 153 | 0 | 93.2; 95.5 | 4.41 | 13.0 | 77 | 29 | 0.12 | 5.4 |
| C | f16de26a | No | 5.42; 2.45 | 0.27; 1.30; 5.7 | 0 | 94.6; 97.5 | 4.42 | 1.8 | 58 | 32 | 0.09 | 11 |
| C | 42f09c94 | No | 5.65; 2.35 | 0.27; 1.40; 32 | 0 | 94.9; 97.0 | 4.17 | 13.1 | 77 | 28 | 0.07 | 51 |
| C | f16de26a | No | 5.38; 2.41 | 0.26; 1.22; 3.4 | 0 | 95.1; 96.3 | 3.75 | 1.8 | 59 | 29 | 0.09 | 2.7 |
| C | 42f09c94 | No | 5.52; 2.29 | 0.26; 1.13; 7.0 | 0 | Just under 95; 97.7 | 4.80 | 13.6 | 78 | 33 | 0.11 | 264 |
| C | f16de26a | Yes | 4.97; 2.25 | 0.24; 0.95; 2.8 | 0 | 95.9; 99.0 | 3.56 | 1.9 | 60 | 32 | 0.07 | 7.5 |

- The p99.9 of 139 and 169 ms that 8597afd3 had on seven cores did not appear on eight. Seven cores were not run again; they had held the service level in one of three runs.
- In B the generator did not keep up. Probes hit the ingest timeout of 5 s in both runs that timed out and in the last run. The cause of that run's 53% of neighbors is unknown.
