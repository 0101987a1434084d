# QI1: At an occupancy site in percent, a resting speed is `stuck`

State: fixed

Found by the independent tester `loops`, a model, in the fix of VA3. On two sites of the clean PEMS08, 1,884 speeds were masked, against 79 with fractions.

**Cause.** The test for a queue compared a percentage with a fraction.

**Fix.** It uses the site's unit.

**Cost.** None.

**Test.** tests/history/test_faults.py: `test_speed_that_rests_in_free_flow_is_stuck_only_in_a_queue`.
