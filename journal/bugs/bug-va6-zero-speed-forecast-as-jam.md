# VA6: At a speed site, a dropout that is sent as 0 becomes a jam

State: fixed

Found by the independent tester `operator`, a model, with `operator/zero_speed_forecast_as_jam.py`. The site served 3 mph without a flag on a road that ran at 70.

**Cause.** A speed of 0 was missing only beside another target. At a speed site, the first three zeros were followed.

**Fix.** A speed of 0 is missing at every site, also in the actuals. It still counts as evidence of a closure. Without flows, an unusual one makes the detector `undecided`, with an interval down to 0.

**Cost.** The first three intervals of a real closure are forecast from the earlier speeds, with that flag and interval.

**Test.** tests/history/test_faults.py: `test_speed_of_0_is_no_jam`.
