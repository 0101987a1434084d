# Finds in the fixes of forecast values (family VA)

The scripts use one site without replicas, in replay, with invented readings at 5 minutes. Paths of code are relative to `src/splitcast/`.
Only QI6 is open. The scripts of the others pass at d545d6ee.

## QI2. A road that has been shut every night since its first reading is masked for good (rank 1, regression, fixed)

- **Class:** Wrong answer. **Promises:** F36.
- **Trigger:** Plain use. One detector counts 0 from 22:00 to 06:00, as behind a car park's gate.
- **Expected:** 0, as 0.7.0 serves.
- **Got:** In the 22nd night, 57 at 02:00, and 112 with a lower bound of 69 at 05:00, flagged `stuck`. An upgrade did the same while the first reading was in the window.
  `evaluate` left those nights out of its labels.
- **Control:** With an occasional vehicle at night, the forecast is 1 and has no flag.
- **Cause:** `find_initial_faults` and `find_sudden_stops` masked the first night, and `MAX_ZERO_DAYS` in `history/screening/recurrence.py` then prevented learning.
- **Repeated:** 2 of 2, and in 3 upgrades. **Script:** `nightly_closed_road_is_masked.py`

## QI3. A speed's second freeze is not flagged for a day (rank 1, fixed)

- **Class:** Wrong answer. **Promises:** The fix of VA3.
- **Trigger:** A speed beside flows was frozen for 2 days, is repaired, and freezes again.
- **Expected:** `stuck`, as the first time.
- **Got:** After 21 hours, 101 without a flag, between two detectors at 34.
- **Control:** Without the first freeze, it is `stuck`.
- **Cause:** `find_stuck_speeds` counted a stuck run as the detector's longest usual one.
- **Repeated:** 2 of 2. **Script:** `second_speed_freeze_hides_jam.py`

## QI5. On the day of a confirmed level, zeros have no flag (rank 2, also in 0.7.0, fixed)

- **Class:** Wrong answer. **Promises:** F33, F36.
- **Trigger:** Three adjacent loops send 0, 6 hours after the start of a `confirmed_level`.
- **Expected:** A flag, and an interval up to the usual 200.
- **Got:** 0 without a flag, with an upper bound of 6.
- **Control:** Without the confirmation, they are `closed`, with an upper bound of 213.
- **Cause:** A confirmed detector has no reference on its first day.
- **Repeated:** Once before the fix, and 2 of 2 on 0.7.0. **Script:** `confirmation_narrows_closure_interval.py`

## QI6. A count that freezes at the same hours of each day is followed after some weeks (rank 2, also in 0.7.0, open)

- **Class:** Wrong answer. **Promises:** F36, and the family's rule that no recurrence clears a fault.
- **Trigger:** On each of 35 days, a loop repeats its count of 05:00 until 10:00.
- **Expected:** `stuck`, and forecasts near 80 at 06:00 and 146 at 09:00.
- **Got:** 46 without a flag at 06:00. At 09:00, 48 with an upper bound of 68, flagged `stuck` but not masked.
  In process, on PEMS08, the masked hours begin to fall after 16 days and are nearly gone after 28, also at a speed site.
- **Control:** On the third day it is `stuck`, and the forecasts are 79 and 144.
- **Cause:** Read, and not isolated: `_summarize_rows` (`history/screening/screener.py`) keeps the readings before a run's proof, which raise `repeat_rate`.
- **Repeated:** 2 of 2. **Script:** `daily_freeze_is_learned.py`

## QI4. A speed sensor that rests every night stays `stuck` (rank 2, regression, fixed)

- **Class:** Wrong flag. **Promises:** F36.
- **Trigger:** At a speed site, one sensor reports 100 from 00:00 to 04:00 in each night.
- **Expected:** No flag, as in 0.7.0.
- **Got:** `stuck` and no typical value in the 22nd night.
- **Control:** A speed that varies at night has no flag.
- **Cause:** `mark_run_starts` removed the whole run from the day's summary, so its rate of repeats was never learned.
- **Repeated:** 2 of 2. **Script:** `nightly_resting_speed_is_masked.py`

## QI1. At an occupancy site in percent, each resting speed is `stuck` (rank 2, regression, fixed)

- **Class:** Wrong flag. **Promises:** F42.
- **Trigger:** A speed repeats at night, at an occupancy of 2%.
- **Expected:** No flag, as in 0.7.0.
- **Got:** `stuck`. In process, two sites of PEMS08 had 1,884 masked speeds in percent, and 79 as fractions.
- **Control:** The same occupancies as fractions give no flag.
- **Cause:** `find_stuck_speeds` compared percentages with a fraction.
- **Repeated:** Once before the fix, besides PEMS08. **Script:** `percent_site_masks_resting_speeds.py`

## Changed tests

These were read, and not run.
- In tests/end_to_end/test_reconfiguration.py, `wait_until_connected` had replaced `joint`, and passes even if all embeddings are empty. Since 489eb278, site a must be `joint` again, and site b unless a has lost a0.
- tests/cli/test_notes.py, test_operators.py, test_site_failures.py and test_replicated_loss.py use that weaker wait, or the status, at points where an embedding can be empty.
- The changes in tests/history, tests/evaluation, test_screening_file.py, test_retired_detectors.py and test_dashboard.py are as strict as before.
- Since cb43750d, the case `faulty` has no dropouts in its first two days. That makes it easier, and docs/accuracy.md says so.

## What held

- In process, on up to 6 sites of each of the five real data sets: LUZERN and AMSTERDAM have 2 newly masked readings. On PEMS and METR-LA, the detectors with the most new masks have runs of one value.
- In process, closures of 7 days beside stopped neighbors, in 18 cases on LUZERN and PEMS, are `closed` for as long as in 0.7.0 (F33).
- Four running sites stayed `joint` at night on LUZERN, and on PEMS08 with late detectors, 0.7.0 neighbors, two upgrades, a kill, a confirmation and a correction (A12).
- After an upgrade from 0.7.0, a dead, a constant and a 12-fold detector stayed flagged. That also held with their onset before the window. A confirmation by name ended QI2.
- With a third of the detectors always silent, the backtest's local error on PEMS08 equals that of 0.7.0 within 0.1%.

## Leads

- A week's closure whose neighbors keep 20 to 35% of their traffic expires on its fifth or sixth day, and is then `stuck` for good. 0.7.0 still found it for up to 17 hours of such a day.
- New nightly works at several linked detectors of LUZERN are no longer learned. 0.7.0 mostly learned them after 6 nights.
- Hourly totals that are divided evenly, on quiet roads: 1.3 to 1.8% of the readings are masked, against 0.03%.
- A loop that was dead from its first reading is unmasked for good by two stray counts.
- A speed that freezes twice at the same default value has its third freeze unflagged for up to a day.
- A declared closure that is longer than the window has `null` for the horizons after its end, as in 0.7.0.
- With `strict_fallback`, one neighbor of under 3 detectors makes a site `local_only` for good, as the changelog says.
- Not tried: replicas, sites of several blocks, holidays, clock changes, other pretrained weights, and how long an embedding is empty after a detector is retired.

The last commit read is 489eb278. Not read: `model/sent_readings.py`, `reading_digests.py` and `pool_ledger.py`, most of `engine/recovery.py`, and parts of `engine/exchange.py` and `history/history.py`.
