# FV2: A detector frozen at a high occupancy and a low speed is learned

State: fixed

Found by the independent tester `forecast-review`, a model. It served 99% for 6%.

**Cause.** In the fix of CF17, the evidence of a detector's own speed never expired.

**Fix.** An occupancy that has been high for 6 hours is no queue unless it varies.

**Test.** tests/history/test_occupancy.py: `test_high_occupancy_without_a_queue_is_masked`.
