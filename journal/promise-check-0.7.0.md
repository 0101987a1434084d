# The promise check of 0.7.0

The tester, a model, wrote none of the features, and changed no limit, workload or seed of a failed check. The question was whether the
promises survive the new rules and the move of all packages. They do. The check found one regression
([GV1](bugs/bug-gv1-membership-change-ends-the-lease.md)) and three defects of the checks themselves.

## Every run

All ran on one shared 32-vCPU VM. Round 1 used `c227804e`, and round 2 `4dc41899`. Round 3 is round 2 with the fix of GV1, which changes only
the code of replicas. Later commits were not checked. In round 1 other work left 0 to 2% of the CPUs idle, and the hypervisor took up to 22%.

| Check | Round | Load | Result |
|---|---|---|---|
| `broken_builds` | 1 | 16 | It crashed while copying src/, because another process renamed a file in `__pycache__`. The copy now skips that directory. |
| | 1 | 20 to 124 | All 24 were caught. |
| | 3 | 21 to 60 | All 24 were caught. |
| `harness --values`, all scenarios | 1 | 16 to 124 | **It deadlocked** in scenario 18, `stalled-disk`, and gave no result. See below. |
| `harness --values`, scenarios 1 to 11 | 2 | 19 to 60 | No violation in 404,661 responses, 6,750 recomputed values and 166 cases of P8. The p99 was 19.2 ms instead of 10 in `kill-hub`. |
| `harness`, the 6 scenarios of the network | 2 | 19 to 60 | No violation in 540,119 responses and 120 cases of P8. The p99 was 10.6 ms instead of 10 in `one-way-hub`. |
| `harness`, the other 13 | 2 | 19 to 41 | No violation in 299,123 responses and 252 cases of P8. The two restores ran at a load of 23 to 24 with 45% idle, and kept P8, which they had missed on a saturated machine. |
| `harness --replicas` | 1 | 20 to 103 | No violation in 300,261 responses. After `power-loss-all`, all 3 sites missed the 10 s. |
| | 3 | 21 to 60 | No violation. One gap in serving was 1.05 s instead of 1. |
| `commands` | 1 | 54 to 103 | **It failed:** the site was not healthy for 60 s (GV1). |
| `commands rollback --rounds 5`, and `corrupt rollback --rounds 4` | 1 | 50 to 107 | Both passed. They were attempts to reproduce that, and too short for it. Only 1 of their 66 copies of the settings was still current when applied, so they hardly tested `site apply`. |
| `commands` | 2 | 15 to 30 | **It failed** in the same way. |
| | 3 | 21 to 41 | It passed, and applied 10 of 80 copies of the settings. |
| `guarantees` | 1 | 20 | It raised `KeyError` on a refused connection. A site with a deleted state exits, in 0.6.0 too (4 of 4 trials each), so the check was wrong. It still requires a new `model_id`. |
| | 1 | 54 to 68 | **One of 8 failed:** the status was to have no problem, and truly reported shed training. |
| | 2 | 15 to 24 | All 8 held. |
| `upgrade` from 0.6.0 | 1 and 3 | | All 205 checks passed, both times. |
| `simulate` | 1 | | No violation in 2,000 schedules with `--digest-model`, or in 5,000 with `--replicas`. |
| | 3 | | No violation in 200 schedules with the real model, or in 1,000 with `--replicas`. |
| PEMS08 live, 576 intervals | 1 | 48 to 124 | No violation or lost reading, but **only 55 to 68% of the steps trained**, with `worker_stalled`, `slow_disk` and `neighbor_flapping`. An earlier start failed through a defect of the tester's script. |
| PEMS08 live, 288 intervals | 2 | 15 to 41 | docs/verification.md has the results, as for METR-LA and LUZERN in round 3. |
| The independent record, seed 1 | 1 | 80 to 124 | **6 of 81 checks failed:** LD1 twice, `min_interval_s`, and three time limits without a fault (3 of 27,029 readings, 1 of 15,419 annotations, and 1 of 26 windows of P8). |
| | 3 | 21 to 60 | **4 of 82 checks failed**, as docs/verification.md lists them. |

The record ran with `--duration 200 --sites 10 --replicated 4 --rate 200 --fault-count 4`, which is smaller than its default of 24 sites.
Its only adaptation was to read a replica's documents from `.shared/` and `listen.toml`.

## The deadlock of the harness

`--values` opens each site's stores in a thread of the harness. Opening an LMDB store writes to its mapped lock file. On a frozen volume
that page fault blocked while the thread held the GIL, so the main thread never ran `fsfreeze --unfreeze`. The kernel's stack of that thread showed
`ext4_page_mkwrite`, and the other 62 waited for a futex.

Thawing from another process would end the deadlock, but the observers would still stand still during the fault. Sampling in a process of its own
would work, and is more code. `--values` now excludes the three scenarios that freeze a volume; they run without it.

## Results of earlier releases

This is what docs/verification.md stated for 0.6.0.

All runs used one shared 32-vCPU AMD EPYC VM. The open bugs are the [known issues](../docs/known-issues.md).

| Check | Result |
|---|---|
| An independent record of 47,799 forecast requests and 14,915 posts under faults, in 200 s | 80 of 83 checks hold, among them all on stored readings, step order, staleness and gradients. **Three fail**, see below. |
| `verification.upgrade` from 0.5.0 | All 187 checks pass. |
| A fresh clone | `make demo` runs, as does the demo from a wheel, and `make test` passes. |
| \* `make test` on two cores, with Debian 12's Python 3.11.2 | It passes in 21 minutes. |
| \* Two independent records of 128,386 forecast requests across a clock change, a new year and a leap day | **Three checks fail in each**, see below. A further run of 130 simulated days of imports, undos and restores passes. |
| \* `verification.harness`: 30 scenarios, 20 sites | No promise is violated in 1,225,884 responses, and P8 holds in all 538 cases. |
| \* The same with `--replicas`: 15 scenarios, 3 sites | No promise is violated in 287,695 responses. |
| \* `verification.broken_builds` | All 24 defects are caught. |
| \* `splitcast simulate`: 850 schedules, at region ages of up to 5 years, and 10,000 with `--replicas` | No violation |
| † Five scenarios of the harness, with six sites on one core | No promise is violated, but **2 of 3 restarts take 9 and 13 s** instead of 5. |
| † The systemd unit, under systemd 252 in a container | A site and three replicas keep every reading through kills and restarts, also with one replica down. |

A row with \* ran before the last few fixes, and one with † before many.

In the first record, just after faults of replicas, 30 of 8,562 forecasts lacked a reading after 1 s, and 22 of 4,246 an annotation after 2 s (LD1).
The third check counts `unavailable` events against a stream's `min_interval_s`, which limits only forecasts. The other two records show LD1
too. In one, four forecasts lacked a reading just after the whole region was suspended. In the other, all three replicas were suspended while
their disks stalled, and answered 503 until 2.4 s after the disks returned, because no trainer could be elected (LD4).

### Results on several machines

These are from release 0.5.0, and its check of P8, which failed in 11 of 245 cases. In each, the measured window included a restart of the site itself.

The sites ran on 12 one-core AMD EPYC VMs, as root and over HTTPS, each as its own `splitcast site run` with 50 detectors
and 7 days of history. The VMs' network is tunneled on the same core, and their speed varies by up to a factor of 2.
Each figure comes from one run.

#### Faults under load

The region had 42 sites, of which 3 had three replicas each. Clients sent 2,500 requests/s for 200 s with a Zipf
distribution, and every second site's feed had defects. The run crossed midnight, and had these faults:

- On three machines each, workers alone and servers alone were killed, and likewise paused.
- One machine got 12,000 more requests/s for 15 s.
- Three machines were partitioned from the others for 11 s.
- Three machines lost power, and on three the sites were killed and their stores erased.

A site is **healthy** during a fault if none of its processes or disks is hit. A **case** is one healthy site during one fault and the
10 s after it. An **update** is a step that trains, and a site should save two per second.

| | Result |
|---|---|
| Responses that violate P3, P4 or P5 | 0 of 490,627 |
| Wrong values, at 2 sites | 0 of 664 |
| Reported steps that are not on disk (P1) | 0 of 6,939 |
| Gradients applied twice (P2) | 0 of 76,401 |
| Most peer bytes in 1 s, and in 10 s (P7) | 18,800; 131,432 |
| Acknowledged readings lost, except by erased sites without replicas (P9) | 0 of 11,074 |
| **Failed requests of healthy sites (P8)** | **48 of 257,528** |
| **Cases under 95% of the updates (P8)** | **11 of 245**; lowest 64% |
| Failed requests of sites whose workers were killed or paused | 0 of 15,353 |
| Longest time without an answer from a site that kept a majority of its replicas | 0.41 s |
| Time from a restart until the slowest site served, per fault | **6.5 to 14.6 s** |

Three cases and all 48 requests belong to sites that were still starting after the previous fault: the check allows 5 s for a start,
and six sites on one core needed up to 14.6 s. In the other eight, the site lost power before the status poll that ends the case.

#### A saturated machine

One machine with four sites got a flood of requests besides that load. At the higher rate it [shed](../docs/performance.md#overload) its
own updates, and no site on another machine lost any.

| Requests/s of the flood | 12,000 for 15 s | 36,000 for 20 s |
|---|---|---|
| Updates kept by the four flooded sites | 100% | 36 to 67% |
| Updates kept by the 38 other sites, 17 of them neighbors | At least 95%, except at the three starting sites | 100% |
| Requests of the flood that failed, with a timeout of 2 s | 0 | 46% |
| Failed requests of all other clients | The 48 above | 0 of 100,547 |
| Failed posts of readings to flooded sites | 0 of 50 | 0 of 134 |

#### What was not checked

The content of packets (P6) and the answers of a replica without a majority are checked only by the
[fault harness](../docs/testing.md#fault-harness) on one machine. Full or stalled disks, restored backups, slow networks and regions of
400 sites were not checked on several machines.
