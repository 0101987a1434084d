# FU4: A speed that is derived from a wrong occupancy confirms it

State: fixed

Found by the independent tester `forecast-last`, a model. It served 55% for 3.8% after 4 days.

**Cause.** That of FU3. Each night's low readings also restarted the 6 hours.

**Fix.** That of FU3.

**Test.** tests/history/test_occupancy.py: `test_varying_high_occupancy_with_a_low_speed_is_masked_from_the_next_day_on`.
