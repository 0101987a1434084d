# Finds in the fixes of the worker (family WK)

All finds are fixed, and their scripts pass on their fixes. The times were measured on three cores of a busy machine. Paths of code are relative to `src/splitcast/`.
QG6 was a remark from reading the code: a rebuilt block waited for a copy under the follower's lock. Under load, no live reading took over 0.6 s.

## QG1 (rank 1). An `unknown_period` that changes while its block is built has no effect

- **Class:** Wrong answer, which outlasts a restart.
- **Promises:** I56, I57, F69.
- **Trigger:** Plain use. Two such annotations are added, or removed, in a row at 150 detectors with 28 days.
- **Expected:** `/v1/series` omits the readings of both periods, or has them again.
- **Got:** The second change is ignored: 60 measurements instead of 0, and 0 instead of 60.
- **Control:** It passes if the second change waits for the first. 0.7.0 passed one run.
- **Cause:** `adopt_candidates` (`worker/history_follower.py`) gave the new exclusions to the finished candidate, so `replace_state` cleared `needs_reload`.
- **Repeated:** 3 of 3. With 14 days and no speeds, the build ended before the second request.
- **Script:** `exclusion_during_build.py [--remove]`

## QG2 (rank 2). The other blocks stay empty after a misdated reading is deleted

- **Class:** No forecast, until a restart by the code. A regression.
- **Promises:** S31, D9, F61.
- **Trigger:** At a `--replay` site of 450 detectors, one reading is posted with the next year, and deleted.
- **Expected:** The forecasts of before.
- **Got:** 300 detectors are still `null` after 60 s.
- **Control:** It passes with a reading that is one hour ahead, and on 0.7.0.
- **Cause:** `load_changes` queued only changed chunks, and not those that the window had regained.
- **Repeated:** 1 of 1 before its fix, whose unit test shows it too.
- **Script:** `window_moves_back.py`

## QG3 (rank 2). `/v1/series` has a replaced value after a scattered post

- **Class:** Wrong answer, for a second at an idle site. It probably explains the first lead of `ledger`.
- **Promises:** O27, and the wait of 2 s in docs/screening.md.
- **Trigger:** Plain use. One post corrects the newest interval of a detector in each block.
- **Expected:** The confirmed value, or 503.
- **Got:** 200 with the replaced value, in 159 of 160 answers.
- **Control:** It passes with one post per detector.
- **Cause:** `wait_for_block` (`worker/history_loader.py`) ignored deferred readings.
- **Repeated:** 20 of 20 rounds, and 4 times with replicas.
- **Script:** `series_omits_deferred_readings.py`

## QG4 (rank 2). A live post moves `latest_reading` past a queued backlog

- **Class:** Wrong answer, for as long as the queue needs.
- **Promises:** F9.
- **Trigger:** Plain use. A backlog of 3 hours is imported at 3,000 detectors, and the feed posts the next minute.
- **Expected:** A response that names that minute has the backlog.
- **Got:** For 1 s, up to 1,049 of its forecasts were 10 to 30% off.
- **Control:** Importing that minute too passes, but was run only after the fix. A posted backlog at 1,500 detectors passed before it.
- **Cause:** `update_timestamp_limit` released a block once its newest reading had passed the backlog.
- **Repeated:** 1 of 1 before its fix.
- **Script:** `latest_reading_passes_backlog.py`

## QG5 (rank 2). A restart shortly after a deletion serves `null`

- **Class:** No forecast, for the time of a build.
- **Promises:** Rule 3 of the family: a detector keeps its forecast until the new one is ready.
- **Trigger:** One minute is deleted at 3,000 detectors, and the site is restarted 1 s later.
- **Expected:** No `null`.
- **Got:** All forecasts were `null`, some for 2.9 s.
- **Control:** A restart after the screening passes, but was run only after the fix. A restart after 2 s at 1,500 detectors passed before it.
- **Cause:** `_start_builds` (`worker/history_queue.py`) deleted the files before their replacements existed.
- **Repeated:** 1 of 1 before its fix.
- **Script:** `restart_during_build.py`

## QG7 (rank 3). A replay never saves its screening file after a misdated reading is deleted

- **Class:** A rebuild or a backup lacks what screening has learned since. A regression of the second fix of WK13.
- **Promises:** F65, K1.
- **Trigger:** As in QG2, followed by four replayed days.
- **Expected:** A save per day.
- **Got:** None.
- **Control:** Without that reading, and on 0.7.0, there are four.
- **Cause:** Each reading renewed the deadline in `observe_refill` (`worker/history_block_state.py`).
- **Repeated:** 2 of 2
- **Script:** `replay_stops_saving_screening.py`

## QG8 (rank 2). The worker ends if a new reading makes a queued correction more than a day old

- **Class:** A crash of the worker, which the server then replaces. A regression of the fix of QG7.
- **Promises:** F61, L3.
- **Trigger:** A `--replay` site of 2,400 detectors gets new readings while it screens corrections of 24 hours earlier.
- **Expected:** The worker keeps running.
- **Got:** An `IndexError`, after 30 and after 118 posts. 34 deletions of live readings under constant corrections did not cause it.
- **Control:** It passes with corrections of 12 hours earlier.
- **Cause:** `_screen_ready_blocks` (`worker/history_queue.py`) listed the pending chunks again after a pause, and then found none.
- **Repeated:** 2 of 2
- **Script:** `correction_leaves_last_day.py`

## What held

- R7, R18, D9, O27: `replicas_and_series.py` made 75 posts, imports and deletions at three replicas of 1,400 detectors, with 13 kills, pauses and erasures. Apart from QG3, all 691 series equaled its model. Its one pause reached only the server.
- F60, F61: the load of the tester `blocks` made 86 changes with faults, on flows and on speeds, and the site equaled a fresh copy after all 7 rounds.
  With `--mixed --seed 7 --history-days 7` it differed in two rounds. The first difference is that script's: it pauses the neighbor's process group, which the worker has left, so the site stays `joint` and its copy does not. The second, of under 10% in 7 forecasts, was not examined.
- WK13: a lasting fault stayed masked with a restart, or with live posts, between a deletion of 5, 20 or 50 days and its undo.

## The changed tests

The changed tests are as strict as before, with these remarks.

- `test_loading_successor_keeps_the_inherited_forecast` asked for the behavior of WK8, so its change is right. The patch in `test_outdated_replicas.py` now names a module that exists.
- "At most 3 chunks" instead of none is a looser bound on cost, not on results. The test still compares the history with a rebuilt one.
- With 50 rows instead of 100, the live post during a correction stays live, as that test intends.
- The two removed cases describe states that no longer exist.
- Not in that list: `test_first_forecast_of_a_new_history_has_a_closure_that_was_declared_during_...` now declares the annotation itself. So it no longer shows that an adoption reads the file, which is now the task of the thread `readings`.

## Leads

- A change of detectors or links that is followed by a restart serves `null` for the new blocks. The random load saw up to 1,265 of 2,200.
- A prepared block's queue waits for its adoption. So an adoption should briefly take back a deletion or an old correction that the replaced block had served.
- A block that was emptied by a misdated reading is refilled without the screening file, so it may forget a lasting fault.
- Not tried: sites of over 3,000 detectors, the limits of 2 s and 10 s, a hundred elections, damage while a site runs, the watchdog of sources, `setcap`, wrong clocks, and upgrades of 0.7.0's data.

## What was read

The last commit that was read is 39a4b215: `worker/history_*.py`, `runtime.py`, `maintenance.py`, `worker.py`, `worker_backend.py`, `publisher.py`, `screening_file.py`, `source_supervisor.py`, the changes of `worker/endpoints/`, `ipc/`, `history/history.py`, `history/site_history.py`, `system/process_state.py`, `server/worker_supervisor.py` and `site/worker_main.py`.
Not read: `worker/monitors/feed_monitor.py` and `neighbor_problems.py`, the family's changes in `engine/`, `model/`, `replica/` and `server/processes.py`, and the rules in `history/screening/`.
