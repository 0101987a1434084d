# FY6: Two stuck speed sensors confirm each other

State: open, attempt failed

Found by the independent tester `serving-followup`, a model. Both were served at 10 km/h for 100, as in 0.5.0.

**Cause.** The fix of FX6 takes any lower speed nearby for a queue.

**Fix.** Requiring that speed to vary passed the script, but masked a real queue at a steady speed on 3 adjacent
detectors, which the tester `forecast-final`, a model, found. That is worse, so it was undone.

**Test.** Expected to fail: tests/history/test_speeds.py: `test_adjacent_stuck_speeds_are_no_queue`.
