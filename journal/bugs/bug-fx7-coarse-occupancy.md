# FX7: A small typical occupancy is up to 28% off

State: fixed by rule; journal/envelope.md has the rule and the tests that replace the expected failures

Found by the independent tester `forecast-changes`, a model. It was 0.0036 for 0.005.

**Cause.** The steps of the fix of FC1 are coarse for small values.

**Fix.** The steps are 2%, or 6% at long intervals, with 4 days of the same type. They also are if two of the readings
prove a resolution of 1/25 of the value, since such a step then spans several possible sums.

**Open.** With fewer days and digits, fine steps reveal readings. Of hourly whole percents with a mean of 1, the best
guess from a typical value of 3 days is right in 67% of the cases, against 47% with coarse steps and 37% with no value.
Serving the mean of a 4-hour block within the coarse step raised the error on PEMS04 and PEMS08, and was dropped.

No fix of the rest is possible. Each of 3 days is clipped to their median's spread, which is 0 if two of them are equal. The
typical value is then exactly those two readings, so serving it precisely serves them.

**Why the fix of FC1 stays.** Its bug is worse. 0.5.0 gave a read token 360 of 360 occupancies, against the contracts.
This one moves `typical` by at most 0.3 points at 1%, for a site's first days, and changes no forecast. After 3 days of PEMS04 and PEMS08, the MAE of
`typical` is 1.275 and 1.656 points, against 1.275 and 1.654 in 0.5.0.

**Test.** tests/history/test_baselines.py: `test_small_typical_occupancy_of_many_days_is_precise`,
`test_typical_occupancy_of_few_digits_is_coarse_at_any_resolution`. Expected to fail:
`test_small_typical_occupancy_of_few_digits_and_days_is_precise`.
