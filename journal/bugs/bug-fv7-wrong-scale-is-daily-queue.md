# FV7: Adjacent occupancies in a wrong scale are a queue every day

State: fixed

Found by the independent tester `forecast-review`, a model. It served 62% for 5%.

**Cause.** Each night's low readings restarted the 6 hours of the fix of CF17.

**Fix.** A detector that was above its ceiling for 2 hours on one of the last days shows no queue. On its first
day, such a fault sends the readings of one. The cost is FU1.

**Test.** tests/history/test_occupancy.py: `test_adjacent_detectors_in_a_wrong_scale_are_no_daily_queue`.
