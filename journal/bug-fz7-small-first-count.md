# FZ7: Two forecasts identify a new detector's small first count

State: open, attempt failed

Found by the independent tester `forecast-second`, a model. At 1-minute intervals, it identified each count from 1 to 12.

**Cause.** A step of the fix of FC32 is under 2 vehicles there, and a sliding bin is rounded on several grids.

**Fix.** A root step of 1 instead of 0.3 raised the MAE of flow by 2% to 3%, but puts a first forecast of 100 up to 10% off,
and leaves the several grids. It was not kept. Rounding each reading once, before it enters a bin, is untried.

**Test.** tests/history/test_served_precision.py: `test_forecasts_of_a_new_detector_do_not_identify_a_small_count`, expected to fail.
