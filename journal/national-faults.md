# The promises under the national load, with faults

The checker, a model, wrote none of the product. The question was whether the promises hold while a region with a replicated hub, pulled feeds, relays and
a registrar fails under the national load. Earlier checks had equal sites, and tried each of those features by itself.

## What is promised

This list was made from the brief and the documents, before reading `src/`.

| Source | Promise |
|---|---|
| Brief, P1 | A step that was reported as saved is on disk after a crash or a power loss, and the site resumes from it. |
| Brief, P2 | No gradient is applied twice, also across a failover. |
| Brief, P3, P4 | A forecast has its step and a saved step of each neighbor that it used, at most 3 steps old. Its mode names what it omits. |
| Brief, P5 | The served step is saved and never goes backward, across restarts, server processes and replicas. A site with lost state answers 503 until it reaches a neighbor. |
| Brief, P6, P7 | Only fixed-size records leave a site, only to neighbors, within both byte windows, through a relay too. |
| P8 | A healthy site answers every request and keeps 95% of its updates. |
| P9, api.md | An acknowledged reading survives, with all of its quantities, and is in the forecasts within 1 s unless the site fails or is overloaded. The store keeps only what was sent. |
| replicas.md | Each replica has every acknowledged reading and the same steps. One without a majority answers 503 and acknowledges nothing. An empty or old one catches up first. |
| operations.md | A rollback of `state/` is reported as `readings_lost`. |
| backups.md | A restore changes no stored value, and a backup does not stall the site. |
| sources.md | A broken feed delays no forecast and causes a problem. With `{{since}}`, the gap is filled after any outage, the site's or the feed's. |
| membership.md | After a relay's loss, its edges move within 12 s. Without the registrar, sites train, serve and restart. A changed card is sent once it is back. |
| membership.md | A running site forecasts a new detector, and refuses a retired one, within 10 s. |
| serving-performance.md | A killed extra server fails only its own connections, and is replaced. |
| Targets | No failed request and a p99 of 10 ms at a healthy site; a replicated hub answers again within 1 s. |

## The check

`python -m benchmarks.national_faults DIR` is in `benchmarks/`, because the national region and feed are there and import the product, and `verification/` may not
import them. It only drives the run. The record is judged by `verification.checker`, which imports nothing of the product.

| Choice | Reason |
|---|---|
| Every reading of every acknowledged post is recorded, and compared with each replica's export. | The observer's single probe readings never take the path of a scattered or pulled post. |
| A probe posts another level before each fault, and watches the forecast at every replica throughout it. | An export shows only the store. The mapped history is not flushed, and could lack a reading that the store has. |
| The observer's own readings are 40 days old. | At 12 a second, corrections within the history would be a far heavier load than the national one. |
| A power loss is an ext4 shutdown without a flush, and erases the site's files in `/dev/shm`. | The harness read the whole image into memory, which does not scale to a hub. It also kept the files in memory, so no site saw a reboot. |
| Time limits have their own exit status. | On a busy machine they always fail, and would hide a wrong answer. |

It does not recompute forecast values, plant marker readings, or decrypt relayed connections. Those count for P7 only.

### Planted defects

One run (`--sites 20 --size 0.005 --rate 500 --seed 4 kill-tenth power-loss`, with `--source`) had three defects at once. Each was caught by its own check.

| Defect | Caught as |
|---|---|
| The reading store does not flush. | 1,913 of 7,352 posted readings are not exported, and two sites exit. |
| A replicated site never pulls. | 571 of 621 pulled readings are not exported. |
| A restart ignores the readings since the history file was saved. | 324 forecasts returned to the earlier level, the first after `kill-tenth`. |

With the new power loss, `verification.broken_builds` still catches `unsynced-checkpoints` and `unsynced-readings`. `tests/verification/test_checker.py` plants
defects in records for the other new checks.

## What it found

**A replica that was still loading became the trainer.** A large site's replica builds its history files again after an upgrade, and some of them after a crash. It served the trainer's
forecasts meanwhile, so `/readyz` passed, and it stood for election. As the trainer it published `null` for the whole hub, although another voter had every block.
This was found by reading `replication/health.py`, and reproduced by the scenario `elect-loading` (run 4). Run 3 then turned out to have met it after a plain `kill-trainer`, for 40,382 responses.

| Fix | Result |
|---|---|
| The fault `loading_history`, with which a trainer hands over | Run 5 still had 4,127 `null` responses. The loaded follower had been paused for 2 s, and a recent fault bars a successor for 10 s. |
| Handing over to a voter with a recent fault too | Not built. An acknowledgment does not tell a past stall from a present one, so two replicas could hand over to each other in turn. |
| Also, a loading successor does not start its engine for 12 s. The inherited forecast is served meanwhile. | Chosen |

**Pulled sources did not start while the history was being built.** The maintenance thread started them after each pass, and the first pass of a large site lasts minutes. In run 4 the new trainer pulled
nothing for 2.5 minutes. A feed without history, such as a DATEX II snapshot, would have lost that period for good. The step thread now starts them.

**Tried without a finding,** in throwaway tests on real processes. A site with three servers and a doubted detector had the same flags, suspects, typical values and intervals after a restart, a deletion of `state/history`,
a restore into a new directory, and `--readings-only` into an empty running site, with windows of 28 and 6 days. So had three replicas after each of three failovers, two of them with an erased disk.
The first version of the latter test failed by its own mistake: it waited for `joint` at a site without neighbors.

**A failover took back a new detector.** After `site update`, each worker serves its former history until it has loaded the new one. In run 7 one replica needed over 5 minutes for that, and was elected after another had
served the detector, which was then missing for 40 s. Such a replica now counts as loading too, but a running trainer does not, so that a change causes no handover. The first version counted every pending manifest.
In run 9 that ranked a loaded follower as low as one without blocks, so now only the site's own detectors count.

These cases remain, and docs/replicas.md describes them. If every running voter is loading, a failover pauses training for up to 12 s, and the trainer then serves what it has: `null` for some blocks, or the former detectors.
A replica is often loading after a plain crash, since the history files are not flushed and a changed block may have no file yet.

## The first check's runs

All ran on 14 shared CPUs of a 32-vCPU VM. Other work saturated them, and a site's worker has nice 10, so **no time here says what an idle machine does.** The hub's worker was starved in every run.
"Violations" are wrong answers and losses.

| Run | Commit | Options after `DIR` | Load | Result |
|---|---|---|---|---|
| 1 | 76f1f907 | `--sites 20 --size 0.02 --rate 2000 power-loss kill-trainer lose-feed=5 lose-relay-1` | 76 to 161 | No violation in 273,580 responses. The logs showed that no replica could reach itself: the harness's namespaces had no loopback device. |
| 2 | 76f1f907 | As run 3 | | Stopped during its start, to fix that. |
| 3 | 8a50f82b | `--sites 24 --size 0.04 --rate 3000 --seed 1` | 95 to 219 | **It crashed** in fault 14: the harness had not waited for the children of a killed site's other threads, and could not unmount. The 1,706,453 responses until then violate nothing; the disks were not checked. The hub served `null` (first bug). 23 requests to healthy sites timed out. |
| 4 | a839af3b without the first fix | `--sites 20 --size 0.03 --rate 1000 --seed 2 elect-loading` | 101 to 193 | **273 of 400 pulled readings are missing** (second bug), and 27,697 responses are `null` (first bug). |
| 5 | a839af3b | The same | 106 to 179 | No violation. 4,127 responses are `null`. |
| 6 | 48f50044 | The planted defects | 49 to 134 | All three are caught. |
| 7 | 48f50044 | `--sites 24 --size 0.03 --rate 2400 --seed 3` | 47 to 198 | **280 whole-site responses lack a detector** (third bug). No other violation in 2,996,303. 40 requests to healthy sites timed out. |
| 8 | 9323baae | `--sites 40 --size 0.05 --rate 4000 --seed 5` | 92 to 185 | **The check of P5 after a lost state failed at 3 sites,** which had not opened their ports within its 5 s. No other violation in 4,502,479 responses, and no failed request at a healthy site. |
| 9 | ed293b71 | `--sites 20 --size 0.03 --rate 2000 --seed 6 kill-trainer pause-trainer isolate-trainer elect-loading power-loss kill-tenth lose-relay-1` | 97 to 148 | No violation in 529,030 responses, and no failed request at a healthy site. 27,083 are `null`, while both remaining voters counted as loading. |
| 10 | 6e9ea9a0 | `--sites 100 --size 0.01 --rate 3000 --seed 7 empty-disk restore partition kill-trainer lose-relay-1` | 74 to 169 | **A restored city answered 200 while it was to be cut off.** It had reached six neighbors through the relays, which the harness's partition did not cut. No other violation in 550,607 responses, and no failed request at a healthy site. |
| 11 | 563bd414 | As run 4 | 107 to 170 | No violation in 144,948 responses, and all 408 pulled readings are stored. **10,407 responses are still `null`,** see below. |
| 12 | 70d8b9f5 | As run 10, with its first three faults and the relays cut | 72 to 103 | No violation in 405,408 responses, and no failed request at a healthy site. The p99 was 7 to 47 ms. |

Some commits were rebased after their run.

### Run 8, by fault

Edges count from the start of a fault of one replica or of a service, with a minimum of 2 s, and otherwise from its end. After the loss of the whole hub, its gap counts from the restart, and 10 s is the end of the window.

| Fault | Healthy sites: failed requests | p99, ms | p99.9, ms | All edges in use, s | Hub's longest gap, s |
|---|---|---|---|---|---|
| 1:no-fault | 0 of 120,478 | 1006.75 | 1276.8 | 3.4 |  |
| 2:empty-disk | 0 of 60,343 | 99.24 | 534.21 | 1.96 |  |
| 3:old-disk | 0 of 55,748 | 95.39 | 219.13 | 29.65 |  |
| 4:restore | 0 of 240,721 | 50.62 | 219.13 | 16.22 |  |
| 5:power-loss | 0 of 38,720 | 41.52 | 75.21 | 31.16 |  |
| 6:kill-tenth | 0 of 45,241 | 95.39 | 150.42 | 21.26 |  |
| 7:pause-tenth | 0 of 62,338 | 232.55 | 389.15 | 3.97 |  |
| 8:partition | 0 of 99,924 | 30.25 | 283.47 | 4.28 |  |
| 9:kill-trainer | 0 of 47,128 | 202.44 | 289.14 | 82.45 | 0.291 |
| 10:pause-trainer | 0 of 46,165 | 21.6 | 41.52 | 48.94 | 0.384 |
| 11:isolate-trainer | 0 of 55,422 | 10.8 | 18.44 | 26.24 | 0.378 |
| 12:old-disk-trainer | 0 of 59,265 | 38.36 | 272.46 | 23.59 | 0.305 |
| 13:erase-trainer | 0 of 58,685 | 144.58 | 190.77 | 56.82 | 18.364 |
| 14:power-loss-trainer | 0 of 39,338 | 91.69 | 114.0 | 28.69 | 0.174 |
| 15:elect-loading | 0 of 62,389 | 523.74 | 1227.22 | 2.23 | 0.956 |
| 16:kill-trainer-worker | 0 of 37,030 | 66.79 | 138.96 | 57.49 | 0.041 |
| 17:kill-trainer-servers | 0 of 36,725 | 57.0 | 120.98 | 2.54 | 0.066 |
| 18:kill-hub | 0 of 39,232 | 194.58 | 237.2 | 32.08 | 10.0 |
| 19:power-loss-hub | 0 of 39,375 | 27.94 | 138.96 | 43.04 | 10.0 |
| 20:lose-feed | 0 of 120,537 | 13.97 | 39.13 | 3.9 |  |
| 21:lose-relay-1 | 0 of 100,724 | 12.16 | 35.44 | 10.8 |  |
| 22:lose-relay-2 | 0 of 100,385 | 11.93 | 34.06 | 10.62 |  |
| 23:lose-registrar | 0 of 127,254 | 10.18 | 44.06 | 2.1 |  |
| 24:kill-without-registrar | 0 of 39,501 | 11.24 | 93.52 | 9.0 |  |

## The second check

A second model, which wrote neither the product nor the check, reviewed the check and continued it.

### Changes to the check after a failure

| Change | Review |
|---|---|
| After run 7, the hub's clients got their own generator processes. The timeouts at healthy sites in runs 3 and 7 had both followed a pause of a hub's replica, and in run 7, 2,278 requests were sent over a second late. | As strict. Each site gets the same rate, and every limit is the same; the hub's requests have other random draws. That the hub's handshakes delayed the generator remains a guess, since no run compared both forms. |
| After run 8, a site with lost state stays cut off until it answers, and then for the whole duration again. | Stricter for P5, but **the late start had become a target,** with which `verification.harness` exits with 0. It fails a run again. |
| After run 10, a partition also cuts a site off from the relays. | Right, since a site that reaches a neighbor may answer. It dropped only what the site sent, and now also drops what the relays send. |

The other changes to `verification/` are as strict as before. The hub's longest gap ends at any response without `null`, so it does not show a time in which only some blocks are missing.
The finding "the blocks of the requested detectors are loaded" does, and such a response now also counts as failed in a failover.
No finding covered the failed requests between two faults, which run 15 had. One does now.

### What it found

**No run of `elect-loading` had been free of `null`,** and that was put down to loading replicas. It had these causes.

| Cause | Fix |
|---|---|
| A replica without blocks had the same rank as one that only lacked a change of detectors, so it did not hand over to it. | The latter has the fault `loading_detectors`, with a better rank. [RP55](bugs/bug-rp55-successor-serves-former-detectors.md) remains. |
| **Every new trainer of a site with over 6 blocks published `null`,** also with all blocks loaded (run 13). | [RP56](bugs/bug-rp56-first-steps-save-null-blocks.md), which is partly fixed. |

A loading fault also hid a replica's recent stall or failed start, so loading replicas could hand over in a circle. The worse fault is now reported.

**The gap of 18 s in run 8** did not recur, and that run's record was deleted, so its cause is not proven. Reading found one way to it. A successor inherits no forecast if the last step waited long for its commit
([RP19](bugs/bug-rp19-origin-after-election.md)). If it was loading, it still delayed its engine for 12 s, so all replicas answered 503 for that time and the engine's start. It now waits only while it serves a forecast.
Run 15 showed a second way, which is open: the hub's reconnecting clients and its elections sustain each other.

### Its runs

| Run | Commit | Options after `DIR` | Result |
|---|---|---|---|
| 13 | About e91e7c26 | `--sites 40 --size 0.05 --rate 4000 --seed 5 empty-disk isolate-trainer old-disk-trainer erase-trainer power-loss-trainer elect-loading` | No violation in 619,359 responses, at a load of 53 to 67. The hub's gaps were 0.09 to 0.57 s. **708 responses are `null`.** |
| 14 | 0295d02c | `--sites 150 --size 0.1 restore kill-trainer elect-loading kill-trainer-worker` | No violation in 6,332,725 responses. Other work starved it at a load of 87 to 119: the generator sent 70% late, and 13% of all requests failed. **56,668 responses are `null`,** after a handover. |
| 15 | 67b5b8fc | `--sites 150 --size 0.1 kill-trainer elect-loading erase-trainer pause-trainer` | No violation and no `null` in 6,035,963 responses, and no failed request at a healthy site. **The hub failed 105,958 requests in 20 s, which began before the first fault** ([RP25](bugs/bug-rp25-starved-replicas.md)). |
| 16 | 8779cbc6 | `--sites 150 --size 0.1` | All 24 scenarios, after the fixes above. No violation in 24,754,459 responses; see below. |

### Run 16, by fault

It had 13 vCPUs for the sites and 4 for the clients, and used about 10. The test suite ran on the VM's other vCPUs until scenario 13. The generator sent 4% of its requests over 1 ms late, which the latencies include.
The columns count as in run 8. The few changes to `src/` after that commit were not part of any run.

| Fault | Healthy sites: failed requests | p99, ms | p99.9, ms | All edges in use, s | Hub's longest gap, s |
|---|---|---|---|---|---|
| 1:no-fault | 0 of 1,124,345 | 13.97 | 68.12 | 0.14 |  |
| 2:empty-disk | 0 of 565,616 | 2.45 | 7.71 | 2.34 |  |
| 3:old-disk | 0 of 519,003 | 4.61 | 29.07 | 4.01 |  |
| 4:restore | 0 of 838,860 | 4.52 | 34.74 | 3.37 |  |
| 5:power-loss | 0 of 375,897 | 10.59 | 38.36 | 11.33 |  |
| 6:kill-tenth | 0 of 427,018 | 30.25 | 93.52 | 6.91 |  |
| 7:pause-tenth | 0 of 579,157 | 7.71 | 103.25 | 1.63 |  |
| 8:partition | 0 of 939,695 | 4.09 | 26.33 | 3.94 |  |
| 9:kill-trainer | 0 of 467,047 | 4.43 | 9.98 | 16.51 | 0.48 |
| 10:pause-trainer | 0 of 464,600 | 5.73 | 12.66 | 9.65 | 0.221 |
| 11:isolate-trainer | 0 of 556,313 | 4.09 | 8.03 | 8.16 | 0.059 |
| 12:old-disk-trainer | 0 of 560,264 | 7.27 | 21.6 | 6.96 | 0.251 |
| 13:erase-trainer | 0 of 381,902 | 3.36 | 8.19 | 6.95 | 0.187 |
| 14:power-loss-trainer | 0 of 382,249 | 2.75 | 5.4 | 6.5 | 0.306 |
| 15:elect-loading | 0 of 623,252 | 4.18 | 12.91 | 2.06 | 0.78 |
| 16:kill-trainer-worker | 0 of 371,328 | 2.81 | 6.08 | 8.32 | 0.036 |
| 17:kill-trainer-servers | 0 of 371,853 | 2.26 | 4.26 | 2.14 | 0.034 |
| 18:kill-hub | 0 of 375,061 | 2.81 | 5.09 | 9.76 | 8.041 |
| 19:power-loss-hub | 0 of 367,073 | 256.75 | 389.15 | 15.27 | 10.0 |
| 20:lose-feed | 0 of 1,133,326 | 19.96 | 68.12 | 2.08 |  |
| 21:lose-relay-1 | 0 of 937,409 | 2.09 | 13.7 | 9.52 |  |
| 22:lose-relay-2 | 0 of 939,077 | 3.04 | 14.83 | 9.15 |  |
| 23:lose-registrar | 0 of 1,167,524 | 2.49 | 11.93 | 2.11 |  |
| 24:kill-without-registrar | 0 of 365,580 | 17.37 | 93.52 | 5.16 |  |

[docs/verification.md](../docs/verification.md#the-national-load-under-faults) lists the missed limits. These details remain:

- No fault of one replica caused a `null` or a failed request, `elect-loading` included. The hub's own p99 in those faults was 19 to 794 ms.
- All 81,287 `null` responses followed `power-loss-hub`, after which no replica had every block.
- The new finding for requests between faults counted 351 at a city. They are the last 0.1 s of its restart after `power-loss`, which outlasted the window of 10 s.
- In `no-fault`, 15 of the hub's 56 neighbors applied no gradient from it, and it applied none from one of them. The hub's change of detectors overlapped that scenario. The cause was not examined.
- The hub's collapse of run 15 did not recur, and no fix for it was made.

## Run 17: the source of release 0.7.0

This is `--sites 150 --size 0.1 --site-cpus 12-26 --client-cpus 27-31` on f41347f3, on an AMD EPYC VM at a load of 21 to 101. The upgrade check and the simulator ran on the other vCPUs during the first half,
and the creation of a national region during the last three faults. The generator sent 38% of its requests over 1 ms late. It ran once, and **exited with 1.**

| Fault | Healthy sites: failed requests | p99, ms | p99.9, ms | All edges in use, s | Hub's longest gap, s |
|---|---|---|---|---|---|
| 1:no-fault | 107,836 of 1,123,646 | 1897.25 | 2136.62 | 13.2 |  |
| 2:empty-disk | 131,670 of 860,737 | 718.98 | 1823.58 | 29.08 |  |
| 3:old-disk | 0 of 592,974 | 246.78 | 465.06 | 6.1 |  |
| 4:restore | 1,494 of 845,489 | 1276.8 | 1897.25 | 7.27 |  |
| 5:power-loss | 0 of 395,021 | 89.89 | 162.82 | 17.8 |  |
| 6:kill-tenth | 39,373 of 457,815 | 1860.05 | 2013.38 | 40.66 |  |
| 7:pause-tenth | 0 of 601,095 | 306.84 | 544.9 | 3.63 |  |
| 8:partition | 0 of 938,702 | 130.95 | 251.71 | 12.42 |  |
| 9:kill-trainer | 0 of 491,813 | 190.77 | 389.15 | 26.22 | 1.22 |
| 10:pause-trainer | 0 of 465,156 | 176.24 | 352.46 | 17.63 | 0.295 |
| 11:isolate-trainer | 0 of 557,178 | 1068.37 | 1354.95 | 27.57 | 8.08 |
| 12:old-disk-trainer | 0 of 756,265 | 345.55 | 544.9 | 20.97 | 0.179 |
| 13:erase-trainer | 0 of 405,693 | 84.7 | 162.82 | 24.73 | 0.112 |
| 14:power-loss-trainer | 0 of 434,265 | 261.88 | 447.01 | 34.91 | 0.729 |
| 15:elect-loading | 0 of 640,458 | 555.8 | 1047.42 | 2.14 | 2.272 |
| 16:kill-trainer-worker | 0 of 372,583 | 176.24 | 325.62 | 24.01 | 0.053 |
| 17:kill-trainer-servers | 0 of 371,868 | 101.23 | 179.76 | 2.48 | 0.041 |
| 18:kill-hub | 0 of 391,397 | 210.62 | 691.06 | 99.71 | 10.0 |
| 19:power-loss-hub | 0 of 516,713 | 718.98 | 1156.43 | 38.59 | 10.0 |
| 20:lose-feed | 5,833 of 1,648,537 | 1973.9 | 2136.62 | 2.09 |  |
| 21:lose-relay-1 | 0 of 941,352 | 534.21 | 1328.38 | 23.02 |  |
| 22:lose-relay-2 | 0 of 939,979 | 1227.22 | 1556.41 | 9.01 |  |
| 23:lose-registrar | 131,413 of 1,354,929 | 2222.93 | 2553.45 | 2.1 |  |
| 24:kill-without-registrar | 0 of 379,728 | 948.68 | 1227.22 | 28.7 |  |

**No response was wrong and no reading was lost,** in 45,178,195 responses and 435,797 checks of a reading. Of 46,514,681 requests, 1,336,486 failed, those at the faulty sites included. The checker reported two promises as violated.

- **P9: six writes acknowledged without a majority,** in `power-loss-hub`. The test was wrong. It recorded the fault's start, and then listed the hub's open files before it killed anything.
  The writes were acknowledged 1.4 to 2.4 s after that start, and all three replicas answered with advancing steps until 2.8 s. All six readings were exported. The list is now made first. A second reader confirmed the times, and that the test is as strict. The changed scenarios have not been run.
- **P6: one packet of 5,059,260 went to an address that is no neighbor's,** from s012 to the harness's own 198.18.0.1. It had 54 bytes, which are only the Ethernet, IP and TCP headers, and came during the region's start, 19 s before that site's next packet.
  It was probably the kernel's reset to a poll of a port that was still closed. The capture's filter excludes resets, but its socket receives packets before the filter is attached, and this was its first packet by 7 s. It keeps no flags, so that is unconfirmed. Draining the socket is left to do.

The capture also matched the 8-byte pattern of the marker readings once, at s061. This load posts no markers, so its report omits that check, and the match is taken for chance in 2.4 million frames.

**The time limits were missed far more widely than in run 16, even without a fault.** The cause is not known. This VM needs more CPU time per request than run 16's Xeon, and was shared, but no run of the earlier commit was made on it, so a regression is not excluded.

- The erased replica took 204 s to catch up. Its first snapshot failed after 40 s, because the trainer had handed over as `worker_stalled` and its log had changed. The second took 150 s.
- Trainers handed over as `worker_stalled` several times in that period, and after `kill-hub` the hub needed 99 s to use all neighbors.
- In 221,346 responses `latest_reading` lacked a post that was over 2 s old, and in 95,795 the origin was over 15 s late.

## All 400 sites

The question is whether the promises and the time limits hold at the full number of sites and requests, and whether run 17's failures came from its shared machine. That needs one idle machine of 32 cores.

The machine is an AMD EPYC VM with 32 cores, 62 GB of memory and 32 GB of disk, and ran nothing else. The options are `--sites 400 --size 0.1 --site-cpus 0-21 --client-cpus 22-31`: 100,000 requests/s, and a hub of 2,000 detectors and 150 neighbors.
**That is the largest hub that fits.** The processes need 43 GB, because separately started sites share no modules. The sites' files take 25 GB, and a replica's old disk and snapshot 3.5 GB more. Two replicas' volumes were on a second disk, and all were mounted with `discard`.

### Run 18: the source of 8981eb62, with the wrong weights

It found **no wrong answer or loss** in 114,516,877 responses and 697,773 checks of a reading. Neither of run 17's two reports recurred: 63 writes without a majority were refused, and all 12,556,094 packets went to neighbors.
It exited with 1 because it was ended by hand after 19 scenarios. Its times do not describe the product alone, for the reasons below.

| | Result |
|---|---|
| Failed requests at healthy sites | **514,192 in `no-fault`, and 74,711 in `kill-tenth`;** none in the other 17 |
| p99 of the healthy sites in those 17 | 43 to 313 ms |
| The hub's longest gap, in 9 faults of one replica | 0.01 to 0.24 s in 7; **1.3 and 1.6 s** |
| Healthy sites that kept 95% of their updates | **7,030 of 7,502 cases.** The hub kept 5 to 45% in the first four scenarios. |
| The hub's epochs in the first 90 s of the load, without a fault of its own | **19** |
| An erased replica catches up; the whole hub serves after a kill | **238 s; 206 s** |

| Cause | Evidence | Change |
|---|---|---|
| **The harness inverted the weights.** It started all sites from one session. Linux gives each session one weight, and each worker starts its own, so 402 servers together had the weight of nine workers. | Servers waited for a CPU for 0.17 s a second and the hub's for 0.55, but workers for 0.01. After scenario 4 that session's weight was raised by hand, and those became 0.07, 0.16 and 0.11. | Each site gets its own session, as under a service manager. Every limit and the load are the same. |
| Trainers that waited for a CPU handed over in turn, which ended each snapshot. | 22 handovers as `worker_stalled` | [NF1](bugs/bug-nf1-starved-trainer-hands-over.md) |
| Starved servers killed their workers as hung. | 25 kills | [NF2](bugs/bug-nf2-late-server-kills-its-worker.md) |
| Under `site run`, a hub's worker had a small site's weight. | Its step thread waited for 0.7 s a second. | Its session's weight follows its detectors. |
| The record of 8.5 GB was in memory, and displaced the sites' files from the page cache. | During `kill-hub`, some task waited for the disk half of the time. | The next run compressed the record. |

Run 17 had the same harness and the same handovers, so the first two causes probably explain its failures. Its machine's weights were not recorded, so that is not proven.

**Run 17's stray packet was the capture's.** Its socket queued packets before its filter was attached, among them the kernel's resets to the feed's first posts. `tests/verification/harness/test_capture.py` reproduces that. The queue is now emptied before any site starts.

**The erased site's neighbors never used it again.** It has no earlier day, so its [embedding is empty](../docs/model.md#what-a-neighbor-receives). That rule is newer than run 17. The check still expects every edge, so it reports an infinite delay for every fault after `empty-disk`.

### Run 19: 01c8c22b, with the change of ff4881fc

It has the changes of the table above, and lacks the later work on reconnecting clients and on the poll period. It found **no wrong answer or loss** in 89,775,633 responses and 700,070 checks of a reading, but **it missed the time limits by far, and was worse than run 18 in its first half.**
The load was ended by hand after scenario 13, to leave time for the run on several machines. Scenarios 14 to 19 then ran without requests, so only their checks of stored data count, and the last five did not run. It exited with 1 for that, and because the erased replica had not caught up after 300 s.

| Fault | Healthy sites: failed requests | p99, ms | p99.9, ms | All edges in use, s | The hub's updates, or its longest gap |
|---|---|---|---|---|---|
| 1:no-fault | 577,281 of 3,000,360 | 2,179 | 2,406 | Over 120 | 0% |
| 2:empty-disk | 2,242 of 1,512,649 | 626 | 1,027 | 2.5 | 16% |
| 3:old-disk | 55,019 of 1,613,685 | 1,897 | 2,013 | 14.8 | 5% |
| 4:restore | 0 of 2,130,723 | 195 | 503 | 16.3 | 7% |
| 5:power-loss | 90,685 of 1,073,814 | 1,753 | 1,974 | 7.8 | 12% |
| 6:kill-tenth | 106,370 of 1,164,724 | 1,897 | 2,013 | 47.3 | 36% |
| 7:pause-tenth | 572 of 1,519,754 | 987 | 1,718 | 7.1 | 30% |
| 8:partition | 0 of 2,507,482 | 90 | 173 | 16.2 | 25% |
| 9:kill-trainer | 0 of 1,305,003 | 37 | 103 | 18.6 | 0.17 s |
| 10:pause-trainer | 0 of 1,279,227 | 51 | 114 | 96.9 | 0.19 s |
| 11:isolate-trainer | 0 of 1,534,346 | 114 | 219 | 66.7 | 0.10 s |
| 12:old-disk-trainer | 0 of 2,245,731 | 237 | 405 | 39.0 | 1.26 s |
| 13:erase-trainer | 0 of 1,086,520 | 77 | 136 | Over 120 | 0.10 s |

The check's own column of edges is infinite throughout. This one omits the edges from two sites with empty embeddings: the erased one, and one that had only 6 working detectors at that hour.
After scenario 1, every failure that the checker printed is a timeout at the hub. No worker was killed as hung, and there was one handover as `worker_stalled`. The hub's step thread waited for 0.2 to 0.4 s a second, and once for 0.6, instead of 0.7.

#### Where the time went

There is one machine, so the phases have no percentiles of machines. The shares are of the 15 minutes of the load.

| | Taken | Limit | How the limit is counted |
|---|---|---|---|
| The sites' cores | 19.5: servers 13.7, workers 5.8 | About 8.6 | 70 µs a request for a minimal Python server per site on a Xeon's loopback, and 1.6 cores of arithmetic. A request cost 137 µs here, with its virtual link. |
| A request: p50; p99 | 5.5; 1,860 ms | p50 under 0.5 ms | The median of the quietest scenario was 0.54 ms. |
| First start, until every site serves | 115 s from the last launch | 64 s | Half of the sites had opened their ports after 43 s, 90% after 55 s, and all after 64 s. The hub's first replica then verified its store, once for each of two receivers, and sent them snapshots. |

| CPUs | Computing | Kernel and sending | Disk | Taken by the host | Idle |
|---|---|---|---|---|---|
| The sites' 22 | 64% | 26% | 2% | 2% | 7% |
| The clients' 10 | 32% | 38% | 3% | 6% | 22% |

**The machine has no slack for this run.** In the first 150 s the sites' CPUs were 1% idle, the host took 14% of the clients', and over 500 threads waited for the disk. The load's start coincides with the hub's change of detectors.
The generator sent 37% of all requests late. Scenarios 9 to 12 had 11% idle time and lost little to the host, and there every healthy site answered everything and kept its updates.

**The hub's servers are the last to be served.** A replica's three servers shared one session, and so had the weight of one small site. Its main server, which renews the leases, used 0.2 cores and waited for a CPU for 0.35 to 0.75 s a second. A small site's server waited for under 0.12.
The poll period does not react, since it follows the workers' waits, whose mean was under 0.14. While two replicas carried the clients, the lease ended 12 times in 270 s ([RP25](bugs/bug-rp25-starved-replicas.md)). The erased replica caught up after 308 s, although the first snapshots had taken 70 s without clients.

With three times the weight, for the last 24 s of the load, the two main servers waited for 0.18 to 0.44 s instead of 0.48. So each extra server of a `site run` now starts its own session, which leaves the main server that weight.
**No run at this size has that change.** What remains is to make the poll period follow the wait of a replica's main server too, and to verify a store once for all receivers, outside the trainer's worker.
