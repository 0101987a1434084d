# FZ5: A moderately stuck speed is unmasked at night

State: fixed

Found by the independent tester `forecast-second`, a model. It served 46 mph for 62.

**Cause.** The fix of FY6 took a low flow per occupancy for proof of a queue, and free flow at night can be as low.

**Fix.** That part is undone: flow per occupancy only refutes a queue. A stricter limit of 60% still failed the script.

**Test.** tests/history/test_speeds.py: `test_moderately_high_occupancy_shows_no_queue_at_a_stuck_speed`.
