# FV11: An occupancy site masks a queue after 6 hours

State: fixed

Found by the independent tester `forecast-review`, a model. It served 55 km/h for 5.

**Cause.** The fix of FV2 expired all evidence.

**Fix.** A varying occupancy with a low speed stays a queue.

**Test.** tests/history/test_occupancy.py: `test_long_queue_whose_readings_vary_is_followed`.
