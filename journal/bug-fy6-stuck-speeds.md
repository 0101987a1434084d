# FY6: Two stuck speed sensors confirm each other

State: fixed

Found by the independent tester `serving-followup`, a model. Both were served at 10 km/h for 100.

**Cause.** The fix of FX6 took any lower speed nearby for a queue.

**Fix.** That speed must be congested and must vary, and a low occupancy overrides it.

**Test.** tests/history/test_speeds.py: `test_adjacent_stuck_speeds_are_no_queue`.
