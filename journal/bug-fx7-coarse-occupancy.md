# FX7: A small typical occupancy is up to 28% off

State: fixed

Found by the independent tester `forecast-changes`, a model. It was 0.0036 for 0.005.

**Cause.** The steps of the fix of FC1 are coarse for small values.

**Fix.** With 5 days of readings, the steps are 2%, or 6% at long intervals.

**Test.** tests/history/test_baselines.py: `test_small_typical_occupancy_of_many_days_is_precise`.
