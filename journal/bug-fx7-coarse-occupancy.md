# FX7: A small typical occupancy is up to 28% off

State: partly fixed

Found by the independent tester `forecast-changes`, a model. It was 0.0036 for 0.005.

**Cause.** The steps of the fix of FC1 are coarse for small values.

**Fix.** With 4 days of the same type, the steps are 2%, or 6% at long intervals. With fewer, finer steps reveal
readings (FY1), so that case is expected to fail.

**Test.** tests/history/test_baselines.py: `test_small_typical_occupancy_of_many_days_is_precise`.
