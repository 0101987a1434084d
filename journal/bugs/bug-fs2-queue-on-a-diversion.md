# FS2: The first queue on a diversion route is masked

State: fixed

Found by the independent tester `forecast-check`, a model. It served 5% for 55%.

**Cause.** The fix of FU1 needed hours at under twice the typical occupancy.

**Fix.** Unless the detector was excessive on the last days, any 4 hours under 20% suffice.

**Test.** tests/history/test_occupancy.py: `test_queue_after_a_day_of_diverted_traffic_is_followed`, which failed without the fix.
