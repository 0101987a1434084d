# The promise checks

The two checks of 0.5.0 are in the last sections. The others describe the method and the check of 0.4.0.

## Problem

The model, screening, the transport, the checkpoint store and replication were rewritten or added. Each had been
checked alone, and only by its tags: a site that names one embedding and uses another would have passed. The author
of this check wrote none of the product's code. The promises are P1-P9 of `docs/promises.md`, the replica guarantees
of `docs/replicas.md`, and the service level of the brief.

## Checking values

| Decision | Chosen | Alternative, and why not |
|---|---|---|
| A neighbor's embedding | Recomputed from that neighbor's disk, at the tagged step | Decrypted frames would pass a sender that tags an old embedding anew. Not built. |
| Weights and readings | A second process samples both stores every 0.4 s | An export after the run cannot say when a late reading arrived. |
| History | Rebuilt from the merged readings | Replaying the posts would share the site's incremental screening and its caches. |
| Probe writes | 60 days old, before the window | Each would otherwise be another version of the readings. |

The check imports the model, so it tests everything between the disks and the client, but not the arithmetic. While
readings or the origin change, any combination of the last seconds' versions may match.

| Broken build | Mismatches |
|---|---:|
| Tags a neighbor and ignores it | 199 |
| Sends its first embedding under new tags | 435 |
| Serves the training weights instead of the saved serving weights | 44 of 439 |

Wrong guesses: a tolerance of 0.05 missed the third build, because a minute of training moves a forecast by about
0.01; it is now 0.006, for two decimals. After an empty disk, the probes are the newest readings, so the sampled
window must end at the newest reading and not at the clock (15 false mismatches; then 0 of 565, nulls included).

## On real machines

Both runs used `9a9ff21`. No later commit up to this entry changed `src/`.

400 sites with 28 days of history ran on 100 one-core VMs over HTTPS; the 20 busiest had 3 to 8 replicas, 447 processes
in all. The load was Zipf 0.99 from 40 machines. `verification.dirty_feed` corrupted every second site. All clocks were
set forward, so that midnight fell inside the restart after the first power loss. The VMs' network is tunneled on the
same core, and the packet capture and the disk sampler ran there too.

| | Run 1 | Run 2, on the same sites |
|---|---|---|
| Load | 20,000/s for 480 s; 4 probe writes/s per replica | 10,000/s for 190 s; 0.5 per replica |
| Faults, of 10 machines unless stated | Pause 30 s; SIGKILL; half against half 30 s; power loss after 8 s at 20 IOPS; 2 destroyed and replaced; power loss of all | Pause; partition; power loss |
| Responses with a violation of P3, P4 or P5 | 0 of 9,178,613 | 0 of 1,882,649 |
| Values that differ (13 sites, 5 replicated) | 0 of 11,623; 1,295 more could not be recomputed | Not checked |
| Gradients applied twice | 0 of 2,402,434 | 0 of 5,401,370, with those of run 1 |
| Acknowledged readings lost, apart from destroyed single sites | 0 of 243,316 | 0 of 74,696 |
| Largest peer traffic in 1 s and 10 s | 23,778 and 134,222 bytes | Not checked |
| **P8: healthy site under 95% of its updates in a fault** | **64 of 1,835**; lowest 71% | **1 of 1,088**; 90% |
| Sites under 95% without any fault | 41; lowest 75% | 0 |
| **P8: failed requests of healthy sites** | **230** of 3.5 million | 0 of 549,598 |
| p99 of healthy sites in a fault (target 10 ms) | 35 to 257 ms | 14 to 15 ms |
| Serving after a restart (target 5 s), median and worst | 8 to 13 s; 29 s | 8 s; 14 s |
| Joint after a restart (target 10 s), worst | 40 s | 15 s |
| Faults of a minority that cost a site over 1 s or any request | 3 of 47 | 0 of 36 |

**P8's check fails, and was not fixed.** All 64 cases were on the 46 machines that also ran a replica of a busy site. The
busiest were at 100%, and shed steps without a fault too, so the cause appears to be overload and not waiting for a
neighbor. Run 2 was added to test that, not to replace run 1. Its one case was not investigated.

**Restarts are slower than those of 0.3.0** (worst 7.5 to 10.7 s, [real-machine-verification.md](real-machine-verification.md)),
though on machines with more processes, so the two are not comparable. One saturated machine with six processes
needed 29 s to serve and about 55 s to answer every request. The next fault began after 37 s. The 230 errors are its
sites', and a replicated site with one replica there and one destroyed stopped serving for 14 s. The other two gaps
were 1.7 s in the partition and 1.2 s in the power loss.

50 of 67 and 23 of 36 replica faults missed "joint within 10 s". In the examples that were read, the gap equals the
fault's duration: the same fault had hit a neighbor, so this run does not measure that target.

### What the first analysis of run 1 reported

| Finding | Cause | Evidence |
|---|---|---|
| 12,320 and 28,143 backward steps | The clients' clocks were up to 204 ms apart, and the checker allows 100. | Offsets were measured afterwards with UDP round trips under 3 ms, and subtracted: 0 at 100 ms, and 6 at 25 ms, about the clocks' drift since. Without any correction, 0 within a generator and 0 of 483,413 direct polls of replicas. Run 2 synchronized first. |
| 117 wrong values in the partition | The check read the readings of a cut-off replica. | It now takes the replica with the newest reading: 0 of the same responses. |
| 27 writes acknowledged without a majority | The power loss of all was recorded with one start, but reached the second half 1.6 to 3.2 s later. | The last was sent 1.8 s after that start, and each is on every replica. |

Not checked on real machines: the content of packets (P6), which the harness decrypts on one machine; full disks; and
the service level's 97% of neighbors and 90% of gradients. A destroyed machine took its capture and audit log with it.

## Review of replaced fault tests

| Change | Result |
|---|---|
| The transport's unit tests were replaced by simulated outcomes | **Weaker.** Four rules still exist: refill before a charge, the admission of handshakes, their half of the window, and the reconnection delay. Six mutants of them passed all of `tests/transport`. `test_budget_rules.py` now fails for each. |
| Stall rule and its tests removed | The rule is gone. The new bound of 8 s for a live edge is the measured worst case, with little slack. |
| `no-budget` build | **Was no longer caught:** unthrottled traffic fit its budget. Caught at the lower budget. |
| Only the first horizon after `confirm-level` | **Weaker;** all three are checked again, and pass. |
| `refill_budget` burst 1.1 to 1.2 | Acceptable: at 1.1 it breaks no limit. The limits are unchanged. |
| `null` with `no_readings` after an empty disk | Needed, but excused until the end of the run. `--values` checks each `null` exactly. |
| `update_count` across replicas | Unchanged for one process, and right for replicas. |
| Pacing and deferral tests | They follow a changed rule: late steps are now shed. The simulator exempts only the overloaded site from P8. |
| Restore, audit limit, publisher, trainer, peer port, demo | As strict, or renamed. The restore test no longer reads the state that was moved aside. |
| `unsynced-checkpoints`, `burst-after-heal`, `frames-to-non-neighbor`, `readings-in-log` | Rerun, and caught. |

`storage/step_log.py` has no defect that reading found: a step is confirmed after an `O_DSYNC` write, a torn slot leaves
the previous one, the marker is never ahead, and the first save after a start or a failure goes to LMDB. A reader in
another process that stalls across an LMDB commit can get an older, but whole, checkpoint.

## The check of 0.5.0

Each site is now a server and a worker, so either can fail alone, and the kernel decides what gives way under overload. The
checker again wrote none of the product, apart from the fix below. [promise-check-tables.md](promise-check-tables.md) has the tables; this section has the
commits, the failures and the mistakes. No limit or tool in `verification/` was changed.

| Run | Commit | Result |
|---|---|---|
| Flood, 100 sites on 25 VMs | `7363543` | No violation in the 974,788 responses of the normal load. The other machines' sites kept every update. |
| Faults, run 1 | `7363543` | **P8: 6 of 647 cases** |
| Faults, run 2 | `206f72f` | **P8: 6 of 647 cases** |
| Harness on one machine | `7363543` | **P8: 22 of 46 cases** |
| Harness | `206f72f` | **P2's counter check: 2 of 1,593** |
| Harness | `206f72f` and the fix of the status | No violation |

The runs at `206f72f` were made because shedding and replicas had changed since. They have the same region, load, seed and
schedule, and replace nothing. The harness ran as `--sites 12 --history-days 3 --values no-fault kill-workers=20 power-loss partition=15`.

The sites ran as `nobody`, each in its own session, and the workers' scheduler groups had nice 10. Because `host_faults` needs
`cluster up`, a script on each machine sent the signals and logged their times. A site with one replica on a machine that was
hit was recorded as `minority`, or `replica_disk`. Clocks were set forward and synchronized over UDP with round trips under 3 ms,
and midnight fell in the partition. The destroyed disk was a deleted `state/`, not a replaced machine.

### The status mixed two steps, again

Two polls 170 ms apart gave step 116 with 106 updates, and step 116 with 107. The audit log had no duplicate, so P2 itself held.
`SiteServer.get_status` read the worker's record for the status, read it again for the forecast, and reported the larger step.
A publication between the reads put a new step beside old counters. It now reads the forecast first, and
`tests/site/test_server_status.py` fails without that. The 106,000 pairs of polls on the VMs never hit the race, probably because on
one core the worker rarely runs between the reads. The passing harness run is thus weak evidence, and the test is the proof.
0.3.0 had the same symptom ([real-machine-verification.md](real-machine-verification.md)).

### P8 on the VMs: failed, and not fixed

| Run | Fault | Sites and their share | Evidence |
|---|---|---|---|
| 1 | Power loss | s006, s031, s056, s081: 42 to 55% | They share a machine, whose replica of the busiest site was elected 2 s after the loss and got half of its 1,000 requests/s. Their steps went on, and shedding began with that election. The other 46 healthy neighbors of failed sites kept 100%. CPU time was not recorded. |
| 1 | Erased disk | s050, s068: 91% | Two updates each. s050 has no neighbor that was hit. Cause unknown. |
| 2 | Pause; power loss | s081; s064: 94% | Each shares a machine with a replica of the busiest site, whose third replica was down. Idle time was 21-22%, and 0 in some seconds. |
| 2 | Erased disk | s009: 94%; s034: 75% | Their machine, with s034's trainer and a replica of the second busiest site, had 19% idle time, and 0 in some seconds. |
| 2 | Killed workers; erased disk | s048; s042: 90% | Both are replicated, and lost four updates. Their trainers' machines were not examined. |

So eight cases look like a machine's own overload, which `docs/promises.md` allows and the check does not. The check's own load is
part of it: each replica gets 4 probe writes and 20 polls a second, and the packet capture and the disk sampler have a server's
weight, ten times a worker's. In the 34 s before the first fault, the slowest site kept 99% in both runs. The check of 0.4.0, with
the same requests per machine, had 64 such cases in 1,835 and 230 failed requests; now no request of a healthy site fails.

Other missed targets: a restarted site served within 5 s after none of the five restarts, and was joint within 10 s after three of
them. Healthy sites had a p99 above 10 ms in 3 of 10 faults (at most 12.9 ms). After 17 and 13 of 46 faults of replicas a site
was not joint within 10 s, but the faults also hit their neighbors, so this run again does not measure that target.

### P8 in the first harness run

All 12 sites shed updates and skipped steps in the same six seconds, which lay between two faults but inside the windows of both.
Posts took up to 2.3 s at every site while forecasts took under 9 ms. In those seconds an unrelated benchmark on the same disk
finished writing files of 1.2 GB, so the cause appears to be that disk. During the second run, none of 3,954 synchronous writes of a
separate probe took 0.2 s, and P8 held.

### The flood

Under the flood, servers got 21-30% of the core, workers 3-5% and steal 24-29%; the rest was presumably the tunnel. At 6,000 requests/s
one machine's sites saved as little as 20% of their steps, so "a late worker still saves steps" holds only while a worker gets
about 1% of a core. Their neighbors lost no update, and used 90-99% of their neighbors in forecasts. Recovery took 6 s after the
largest flood, against a target of 5 s after three times the rate.

Wrong guess: the first analysis showed recoveries of 18-22 s. The next flood's generators had opened their 512 TLS connections per
machine 17 s after the previous flood. Those handshakes alone raised the p99 of a 20 s window to 130-190 ms, and made the sites shed some
updates. Recovery is therefore measured over the 16 s before them. Another: step numbers seemed 96 s ahead of the wall clock in run 2.
That is `DRIFT_MARGIN`, 0.1% of the region's age of 27 hours after the clocks were set forward.

## The check of 0.5.0 at `4e82561`

The checker wrote none of the product, and changed no limit. For lack of time this check is much smaller than the previous one:
one run of 200 s on 12 VMs, with values at 2 sites. `docs/verification.md` has the table. The replicated sites were not the
busiest, and all their replicas shared three machines. The destroyed disk was a deleted `state/`. Not run: a pause of whole sites,
a power loss of all machines or with slow disks, an unprivileged user, the simulator, and the harness on unmodified code (P6).
The two checks of a replica without a majority had no cases, because the recorded partition named no replica numbers.

### P8 failed in 11 of 245 cases, and the run was not repeated

The schedule left too little time between faults. Times are seconds from its start.

| Fault | Sites and their share | Cause |
|---|---|---|
| Flood, from 72 | s016, s028, s040: 89 to 94%; s016 answered 48 requests with 503 | Their own servers had been killed and started at 59, so the check counts them as healthy from 64. Their machine started six sites with no idle time, and they logged "serving forecasts" at 70.6, 71.8 and 73.7. The flooded machine was another one. |
| Partition, window until 123.191 | Eight sites: 64 to 80% | The power loss of their three machines was recorded from 123.196, so the poll that encloses the window came after their restart. Until 123 each saved 5 to 7 updates in every 3 s. |

No site that was not itself restarted fell under 95%. That does not explain or clear the 6 of 647 of the previous check, whose
replicas had far more requests. The slow start is a real miss: 6.5, 13.8 and 14.6 s against a target of 5 s. In the last, 9 s passed
before the engines had started.

The flood of 12,000 requests/s left its machine 3 to 5% idle and made it shed nothing, so one of 36,000 followed on the same sites.
Its record was checked for updates and failed requests only. 1,400 responses had `null` with `no_readings`, as is expected after erased stores.

### Upgrades, guarantees and broken builds

The upgrade passed 168 checks from `5a15989` and 187 from `84c372f`, and the 8 guarantees held. The edit of `readings-in-log` no
longer applied after the worker was split, which stopped `verification.broken_builds` before any build; it is repaired.
The harness caught 20 of the 24 builds. Not caught, or ended with an error: `forged-tags`, `readings-in-embedding`, `unused-embeddings`, `outdated-embedding`.

### Review of three replaced checks

| Commit | Result |
|---|---|
| `2a20036`, deleted state as a fault | It excuses one thing: `null` with `no_readings`, at the one site whose readings were deleted, where that is the right answer. No check of responses reads faults, so P4 and P5 are as strict. The exception lasts until the end of the run, as in the harness. |
| `d3db03d`, writes to an isolated replica | Stricter. The old condition and the check of the export remain, and writes to the minority are added. |
| `e0c92f7`, freshness | Stricter in what it accepts: the same timeout and minimum change, and now also the direction and `latest_reading`. It posts a ramp, so it no longer covers an abrupt jump, which screening masks by design at night. |
