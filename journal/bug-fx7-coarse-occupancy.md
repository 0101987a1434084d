# FX7: A small typical occupancy is up to 28% off

State: partly fixed

Found by the independent tester `forecast-changes`, a model. It was 0.0036 for 0.005.

**Cause.** The steps of the fix of FC1 are coarse for small values.

**Fix.** The steps are 2%, or 6% at long intervals, with 4 days of the same type. They also are if two of the readings
prove a resolution of 1/25 of the value, since such a step then spans several possible sums.

**Open.** With fewer days and digits, fine steps reveal readings. Of hourly whole percents with a mean of 1, the best
guess from a typical value of 3 days is right in 67% of the cases, against 47% with coarse steps and 37% with no value.
Serving the mean of a 4-hour block within the coarse step raised the error on PEMS04 and PEMS08, and was dropped.

**Test.** tests/history/test_baselines.py: `test_small_typical_occupancy_of_many_days_is_precise`,
`test_typical_occupancy_of_few_digits_is_coarse_at_any_resolution`. Expected to fail:
`test_small_typical_occupancy_of_few_digits_and_days_is_precise`.
