# Finds in the last changes after release 0.7.0

These are in the changes of `src/` that the other testers had left unread, and in later ones. Each script runs the unchanged `splitcast` from PATH, takes its ports from `BASE_PORT`,
exits with 1 while its bug shows, and passes with `--control`. They use the `support.py` of `stores` and of `loops`. Paths of code are relative to `src/splitcast/`.

## 1. QK1: The restore of an older backup prints commands that delete all later posts (rank 2, regression, fixed)

- **Class:** Wrong diagnosis, whose remedy deletes confirmed data. **Promises:** K15.
- **Trigger:** An import of one reading is undone, backed up and redone. Posts and a second backup follow. After a lost store, the newer backup is restored, and then the older one.
- **Expected:** The report lists that one reading.
- **Got:** "721 stored readings are deleted or undone in the backup". Its commands deleted all 720 posted readings.
- **Control:** Without the undo and the redo, it lists nothing.
- **Cause (read):** Since 343063b1, `_find_undone_fills` (`storage/backup/restoration.py`) took every value of an earlier restore that the backup lacked.
- **Repeated:** 2 of 2. It passes since 2f5d016b. **Script:** `older_backup_lists_later_posts.py`

## 2. QK2: A daily freeze that spans midnight in UTC is followed after some weeks (rank 2, a rest of QI6, partly fixed)

- **Class:** Wrong answer. **Promises:** F36.
- **Trigger:** On each of 35 days, a loop repeats one count for 5 hours from 22:15 UTC.
- **Expected:** `stuck`, and a forecast near its neighbor's 33 at 00:45.
- **Got:** No flag at 23:15. At 00:45, 59 with a lower bound of 49.
- **Control:** The same freeze from 18:15 is `stuck`, with forecasts like the neighbor's.
- **Cause (read):** `mark_run_starts` (`history/screening/faults.py`) measured a run only within one UTC day.
- **Repeated:** 2 of 2. It passes since eacca03d. **Script:** `freeze_across_midnight_is_learned.py`
- **Remains, in process only:** A freeze that begins at 23:30 or 23:45 UTC is still learned. On its 31st day, none of it was masked.

## The upgrade from 0.7.0

`python -m verification.upgrade` fails at 39a4b215. Its replicas pass. With the operators' sites, it fails the checks that an edge is used and that `neighbor_steps` keeps its keys, and then aborts with "not joint". All readings were right until then. Both causes are intended:

- Its 3 days of history give empty embeddings on a first weekend, and the run was on a Sunday. Since VA8, that is not `joint`.
- An upgraded site withholds its embeddings until the next interval, which took 37 to 46 s. The script checks after 8 s.

`upgrade.patch` gives it 8 days and waits for `joint`, for up to 150 s instead of 60. With it, all 205 checks passed once at ba68d476, with the three parts run as separate processes.
It is only a proposal, and was not applied, because it changes a workload and lengthens a timeout.

## The changed tests of the stores and replicas

All four are as strict as before.

- test_full_store.py patches the renamed constant to the same 8 MiB.
- test_monitor.py fixes the map at the former 64 GiB, and keeps its boundary of 47 and 48 GiB.
- test_replica_stores.py keeps its assertions. It now copies the store itself, so it covers only the snapshot's header and installation, and not the sender's copy, which no longer exists.
- test_restore_model.py still requires one last operation per change, and no unfinished change. The new operations have no `is_last`.

Their changes to test_backup.py, test_store_model.py, test_documents.py and test_configuration.py only add cases.

## The checks that changed with VA8

In 0.7.0, `joint` meant that all embeddings were fresh, even if empty. The changes of bf47dee5 and b3971129 still require that, so they are as strict, with two small exceptions.

- The simulator's liveness check still fails on any stale embedding. Two mutants, whose publisher omits all or some embeddings with slots, fail `test_changed_layout_interrupts_no_edge`, which uses its `degraded_time`.
  But it compares counts and not ids, and looks only at the first row. So an embedding with only speeds could hide another, omitted one.
- `wait_until_connected` requires fresh edges, and that only empty ones are missing.
- `test_doctor_names_a_manifest_mismatch` now waits for the diagnosis, which it used to assert at the first `local_only`.

## Leads

These come from reading, and none was run.

- A newer backup with a finalized undo still lists every reading in that change's span that it lacks for another reason, such as expiry or corruption.
- `reserve_pages` holds the readers' lock during `fallocate`, so a stalled disk could block reads. A failed `fallocate` may keep the disk's last free blocks.
- `site finalize` now finalizes an interrupted import or deletion, so `site changes` no longer shows it as unfinished.
- Since 09992546, the pause after a maintenance pass omits the time of its child process. So a large site may save its screening file more often during an import.
- A new trainer waits without a timeout while its history is loading. If no replica can load, the inherited forecast stays.
- A site that is offline while the maintainer's clock is corrected may refuse newer revisions, if the maintainer has also lost its published files.
- With several server processes or replicas, a post of over 32 KiB whose client half-closes should nearly always be dropped. docs/api.md warns of that.

## What was read

The last commit read is 09992546.

- All changes of `src/` in 343063b1, 56a411f5, 88f634bf, 42696c20, 960a3695, 193a7066, cc8fab47, 00d8efaf, 5fb618aa, 03361b6b, d545d6ee and from dd8e58e8 on.
- Since 0.7.0: `archive/`, `demo/`, `compiler/`, `simulation/`, `worker/monitors/`, `history/history.py`, `replica/role.py`, `replica.py` and `service.py`, `server/processes.py` and `extra_server_process.py`,
  `system/files.py`, `proxies.py` and `tuning.py`, `model/sent_readings.py`, `reading_digests.py` and `pool_ledger.py`, the model's forecasting modules, and deploy/mappings.
- `engine/`.

For all other changes, this report relies on the other testers' lists. It includes no load test with faults.
