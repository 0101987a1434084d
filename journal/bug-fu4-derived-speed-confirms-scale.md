# FU4: A speed that is derived from a wrong occupancy confirms it

State: partly fixed

Found by the independent tester `forecast-last`, a model. It served 55% for 3.8% after 4 days.

**Cause.** That of FU3. Each night's low readings also restarted the 6 hours.

**Fix.** That of FU3.

**Open.** The fault is followed without a flag for up to 26 hours, where 0.5.0 masked it at once. Its first hours have the readings
of a real queue. The fix of CF17 stays, because its bug needed no fault.

**Test.** tests/history/test_occupancy.py: `test_varying_high_occupancy_with_a_low_speed_is_masked_from_the_next_day_on`.
Expected to fail: `test_varying_high_occupancy_of_one_detector_is_masked_on_its_first_day`.
