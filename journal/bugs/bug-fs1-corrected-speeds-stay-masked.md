# FS1: Speeds stay masked after their unit is corrected

State: fixed

Found by the independent tester `forecast-check`, a model. A staggered correction was masked through a rush hour, and one beside roadworks for days.

**Cause.** The fix of LR6 needed one common step, or typical speeds at 80% of the detectors.

**Fix.** The shift also ends when the fastest detectors have been within 20% of their free-flow speeds for 30 minutes. Of 1,152 corrections in METR-LA, PEMS04 and
AMSTERDAM, 1 took over 90 minutes, against 136 with the fix of LR6 alone and 2 before it.

**Cost.** Such a correction takes up to 30 minutes. A steady jam ended the mask at 5 more of 120 sites.

**Test.** tests/history/test_shift_evidence.py: `test_corrected_unit_of_speeds_ends_although_some_detectors_stay_slow`, which failed without the fix.
