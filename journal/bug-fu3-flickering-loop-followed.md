# FU3: A failed loop whose readings jitter is followed without a flag

State: partly fixed

Found by the independent tester `forecast-last`, a model. It served 98% for 3.5% after 2 days.

**Cause.** The fix of FV11 had no time limit.

**Fix.** The rule of FV7 applies with speeds too. Until the end of its first day (UTC) with 2 such hours, the fault still
passes as a queue. The cost is FU1.

**Open.** The fault is followed without a flag for up to 26 hours, where 0.5.0 masked it at once. Its first hours have the readings
of a real queue. The fix of CF17 stays, because its bug needed no fault.

**Test.** tests/history/test_occupancy.py: `test_varying_high_occupancy_with_a_low_speed_is_masked_from_the_next_day_on`.
Expected to fail: `test_varying_high_occupancy_of_one_detector_is_masked_on_its_first_day`.
