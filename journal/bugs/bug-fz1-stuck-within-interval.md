# FZ1: A speed sensor that sticks inside an interval is followed

State: fixed

Found by the independent tester `forecast-second`, a model. It served 10 km/h for 100, for 4 hours.

**Cause.** The fix of FY6 took that interval's mean for a gradual slowdown.

**Fix.** A slowdown needs 2 slow readings before the run.

**Test.** tests/history/test_speeds.py: `test_speed_that_sticks_within_an_interval_is_no_queue`.
