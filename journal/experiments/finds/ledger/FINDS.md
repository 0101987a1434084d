# Finds at the core's borders (release 0.7.0, 17aebb9c)

The scripts run the unchanged programs as separate processes, with invented readings, on three cores of a busy machine. Those for full disks need root.
Paths of code are relative to `src/splitcast/`. `PROMISE_RESULTS.md` has the result for each promise.
QA1 and QA2 were fixed meanwhile, and their scripts now pass. QA5 was found a few commits after that release.

## QA3. Once two voters' disks are full, the origin can stand still, and HAProxy answers 503

- **Class:** Wrong answer, and then an outage, for as long as the disks are full. Rank 1.
- **Promises:** R30 (a replica with a full disk serves forecasts), A11 and S21 (the origin), A41.
- **Trigger:** An ordinary fault. The disks of the trainer and of another of three voters fill up. Replicas store the same data, so equal disks fill together.
  Or both followers' disks are full, and the trainer's worker is replaced.
- **Expected:** No step is saved and no post is confirmed, but the origin moves, as at a site without replicas.
- **Got:** All replicas answer 200 with the same forecast, whose origin was up to 6 intervals old when the runs ended. After 2 intervals `/readyz` fails at all of them, and `deploy/haproxy.cfg` answers 503.
- **Control:** If both followers' disks are full and the trainer keeps its worker, the origin moves, and HAProxy answers 200.
- **Cause:** A new engine has no publication before its first step is committed (`worker/publisher.py`, `publish_state`), and `ReplicaRole.save` waits for that commit without end.
  The trainer hands over if the logs have room for one small entry (`replication/handover.py`). The logs confirm it: the successor is elected, and never logs `serving forecasts`.
- **Repeated:** 2 of 2 with a killed worker. Without a kill it depends on the logs' free pages: 4 of 5 with `--order 01`, and 1 of 2 with `--order 012 --gap 12`.
- **Script:** `full_disks_freeze_origin.py`

## QA1. A quiet occupancy site in percent masks a queue

- **Class:** Wrong answer, with the flag `implausible`. Rank 2.
- **Promises:** F44 (a reading of 20% or more with a low speed is a queue, and is not masked).
- **Trigger:** Plain use. The region's unit is `percent`, and no hourly mean of a block exceeds 1%, which is about 110 vehicles an hour. Three adjacent detectors then measure 30 to 45% at 9 km/h.
  The same happens to fractions in a region of unspecified unit, if one detector has sent percentages since its first day. That was seen once, and has no script.
- **Expected:** The forecast follows the queue.
- **Got:** 0.7%, 86 km/h and a congestion probability of 0.001.
- **Control:** The same readings as fractions give 31%, 8 km/h and 0.96. On busy roads, both units give the same forecasts and flags.
- **Cause:** `_get_full_value` (`history/screening/occupancy.py`) takes the unit from `(reference.high > 1).any()`, and not from the region. So 40 is a fraction above 1. This was read, and both triggers agree with it.
- **Repeated:** 2 of 2
- **Script:** `quiet_percent_site_masks_queue.py`

## QA2. A replica that is loading its history serves empty actuals and no suspects

- **Class:** Wrong answer, while the load lasts. Rank 2. It is close to WK8, which concerns forecasts.
- **Promises:** R7 (a replica that lacks changes answers 503), A7.
- **Trigger:** Plain use. A replica of a large site starts without valid history files, as after an upgrade.
- **Expected:** 503, as from `/v1/series`, so that both clients ask another replica.
- **Got:** `/readyz` is 200. `/v1/actuals` is 200 with 0 of 1,078 values, and `/v1/detectors` is 200 with 0 of 22 stuck detectors. It lasted 2 s at 1,100 detectors. A first start of 20,000 is documented to take minutes.
- **Control:** With its history files, the replica's first answers equal the trainer's.
- **Cause:** `get_actuals` and `list_detectors` (`worker/endpoints/detectors.py`) do not test `is_loaded`. This was read.
- **Repeated:** 2 of 2
- **Script:** `loading_replica_serves_empty_actuals.py`

## QA4. Voters that restart on full disks serve nothing

- **Class:** Outage, until space is freed. Rank 2.
- **Promises:** R30, R1.
- **Trigger:** A full disk and a restart, at a site's only voter or at all three. A site has only one voter after its first `replica add --serving-only`, and after `replica recover`.
- **Expected:** Forecasts, as before that restart.
- **Got:** 503 at every replica. In a run that freed the space, all served again within 5 s.
- **Control:** The same site without replicas serves after the restart.
- **Cause:** The election must write to the log, which fails with `No space left on device`. `state/reserve` is released only after a failed first step (`worker/runtime.py`, `_commit_steps`). The error was seen, and the rest was read.
- **Repeated:** 3 of 3 with one voter, and 3 of 3 with three.
- **Script:** `restart_on_full_disk.py`

## QA5. A site's only voter is never elected after a move to another disk

- **Class:** Outage, until an operator runs `replica recover`, which removes all serving-only replicas. Rank 2.
- **Promises:** R38 (a copy votes in an election of all voters), R40.
- **Trigger:** Plain use. The stopped voter's directory is copied and deleted, as by a move between file systems. The remedy of `slow_disk` asks for such a move.
- **Expected:** It serves after 3 s. Nothing was rolled back, and all members run.
- **Got:** 503 at both replicas. The problem says "start or reconnect the others", although none is missing. A rollback to an older copy ends in the same way, and not with the `replica_diverged` of R42.
- **Control:** After a rename within the file system, both serve.
- **Cause:** A copy has another seal, and so is `SUSPECT` even if the witness confirms its last write (`storage/replica_log/store.py:95`). `is_quorum` (`replication/election.py`) deliberately refuses such an only voter. This was read.
- **Repeated:** 2 of 2
- **Script:** `moved_sole_voter_never_serves.py`

## What held

- `load_and_check.py` runs an occupancy site in percent with two neighbors, one or three voters and serving-only replicas. Its clients use HAProxy, the Python client and direct connections.
  Only the check of the series failed, which is the first lead below. `PROMISE_RESULTS.md` has the counts. The checker was not tested with planted defects.
- On busy roads, sites in fractions, in percent and of unspecified unit had the same flags, forecasts, intervals and actuals, for a queue, a dead and a stuck detector.
  JSON, CSV, GeoJSON, DATEX II, the gauges, the archive and the series had the right units. A declared closure gave the occupancy 0 and no speed (F66).
- A serving-only replica that was paused for 0.15 to 1 s, again and again, left all of the trainer's 1,700 forecasts `joint`, and delayed none by over 0.1 s.
- After the loss of all three voters, `replica_no_majority` named a serving-only replica. `replica recover` there kept all readings and a revocation, and the step did not go backward (R19).
  A replica that was added at a serving-only one joined (R13).

## Leads

- With `--detectors 1100 --servers 2 --seed 5` on saturated cores, replicas answered `/v1/series` with 200 and a replaced value, 2 to 11 s after the post (R7, O27): 28 of 136 answers, and 5 of 55 in a second run, where each became right later.
  Both runs followed the split of the history's loader, and one before it had 0 of 35, with other faults. Without faults and neighbors, the delay was at most 0.5 s before and after that change. So no cause is established.
  `answer_request` (`worker/worker_backend.py`) ignores the outcome of `wait_for_screening`.
- QA3 should also follow a failover, or a replaced worker, while a majority of the disks stalls. That is close to LD4.
- `readings_unverified` is a file of the first replica alone, which no snapshot or log entry carries. After the first `replica add`, a failover should end that report (K34).
- Each replica collects its own evidence for `unknown_period` (`worker/period_guard.py`). Behind HAProxy, a feed of half minutes should be used three times as long.
- A file that is deleted inside `.shared/` may stay missing until the scan 30 s later. The trainer would meanwhile apply no annotations.
- In a region of fractions, a post of two detectors of which one sends 99 is read as percentages, so the other's reading is divided by 100. I39 documents that rule, although the region states its unit.
- HAProxy keeps 8 connections per replica for forecasts, and a 429 holds one for 0.25 s. One token over its rate may starve the others behind the same proxy.
- If a hedged post's two attempts accept different rows, the Python client may raise 409 for a post that is stored.
- The load had no partitions, power losses, wrong clocks, pulled sources, streams or changes of detectors.
