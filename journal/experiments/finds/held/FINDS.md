# Finds in the fixes of MB19, MB4, WK13, WK15, RP19, QI6 and MB20

All were found on 01c8c22b, with real processes, and **all are fixed**. Every script needs `BASE_PORT`, and passes with `--control`. Paths of code are relative to `src/splitcast/`.

## QM2. The peak hours of a quiet road are `stuck` if its hourly totals are divided (rank 1)

- **Class:** Real traffic is masked. A regression from the fix of QI6. **Promises:** I52, F36.
- **Trigger:** Plain use. Hourly totals are divided into minutes, and at most 3 hours of a day have 10 vehicles per minute.
- **Expected:** No flag. **Got:** All 8 detectors are `stuck` in an ordinary peak hour.
- **Control:** A road with 8 times the traffic has no flag.
- **Cause:** `find_freezes` (`history/screening/faults.py`) compared a run only with other runs of large counts.
- **Repeated:** 2 of 2. **Script:** `divided_totals_are_masked.py`

## QM1. The interval of a restart gets a second value in training (rank 2)

- **Class:** Leak, older than these fixes. **Promise:** "One value per time" in docs/privacy.md.
- **Trigger:** One detector's newest reading is corrected, and the site restarts within that interval.
- **Expected:** The time is withheld from training. **Got:** Its learned channels were 0.02 and 1.52 live, and -0.73 and 0.77 in a training row.
- **Control:** Without the restart, the training row has zeros.
- **Cause:** `compare_readings` (`model/sent_readings.py`) blocked only the times before the origin of a start.
- **Repeated:** 2 of 2. **Script:** `recent_correction_gives_second_value.py`

## QM3. A change of the sent groups gives the live time a second value (rank 2)

- **Class and promise:** As for QM1.
- **Trigger:** The same correction, and the site gets another detector within that interval.
- **Expected:** The live value is kept, or has no learned channels. **Got:** The second value, live and in training.
- **Control:** As for QM1.
- **Cause:** `load_versions` (`model/sent_readings.py`) found the saved versions only for an unchanged chunk.
- **Repeated:** 2 of 2. **Script:** `recent_correction_gives_second_value.py --add-detector`

## QM4. Divided hourly totals are flagged `stuck` at the end of each hour (rank 2)

- **Class:** Wrong flag, in 0.7.0 too. **Promises:** I52, F36.
- **Trigger:** Plain use. Hourly totals are divided into minutes, and the newest reading ends an hour.
- **Expected:** No flag. **Got:** All 8 detectors are `stuck`, and the status says that their readings are masked, which they are not.
- **Control:** A busy road whose readings end 10 minutes earlier has no flag.
- **Cause:** `history/feed_health.py` flagged every hour of one value.
- **Repeated:** 3 of 3, and 1 of 1 on 0.7.0. **Script:** `divided_totals_are_masked.py --whole-hour`

## Checked without a find

- **Held pools:** One detector's past was corrected every few seconds while the trainer of 3 replicas was killed, stopped or paused 20 times. None of 760 captured live embeddings was empty, and each of their 8 times had one set of expectations (`corrections_under_faults.py`).
- **Data of a649edff, and the oldest day:** After the upgrade the export was equal, and 27 of 27 past times were sent again, as were 20 of 20 after a rebuild of the history. After a correction in the oldest day, 0 of 18 were (`past_after_restart.py`).
- **Data of 0.7.0:** `verification.upgrade` lost nothing. [Its review](../../../bugs/upgrade-check-review.md) explains its one failed check.
- **Elections (R4, S20, S21, A41):** `ledger/load_and_check.py --seed 7` with 26 faults in 200 s. No step or origin went back in 13,775 answers, and HAProxy answered all 3,441 requests.
- **Clean data:** `splitcast evaluate` on PEMS08 (interleaved, `joint`, one seed, 500 initial updates, 2 per interval) has an MAE of 12.25, 12.79 and 13.48 at a649edff, and 12.24, 12.78 and 13.47 with these fixes and QM1 to QM3's. Both mask 56 scored readings. [QM2's note](../../../bugs/bug-qm2-divided-totals-are-masked.md) has the masks of four data sets.

## Leads that were not tried

- WK13, WK15 and MB20 were only read. No script restarts a real worker during an undo.
- After a deletion that is never undone, at a block whose feed does not return, `state/history/*.former` stays. Each start then postpones the saves of the screening file for 30 minutes.
- A successor that waits for its first step because of RP19's fix was not timed at a large site. The faults above are unlikely to have hit the round trip in which that happens.
- Held pools were not captured at a site with several blocks or with speeds.

Read: all changes to `src/` in 4a6680cf, d2d70837, fdb7d4ac, 42d294d6, 8dab4849, d1985ee1, f646d306 and 4a637f72.
