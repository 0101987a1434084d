# FV3: A loop that has been stuck for days proves a queue nearby

State: fixed

Found by the independent tester `forecast-review`, a model. It served 95% for 6%, without a flag.

**Cause.** The fix of CF17 limited only the age of a detector's own high readings.

**Fix.** The limit applies to the nearby ones too.

**Test.** tests/history/test_occupancy.py: `test_loop_that_has_been_stuck_for_hours_shows_no_queue_nearby`.
