# FV6: A distinct weekday has no typical value after an outage

State: fixed

Found by the independent tester `forecast-review`, a model. A Sunday's `typical` was `null`.

**Cause.** Without the other days, which the fix of CF12 excludes, one reading had over half of the weight.

**Fix.** The pooled value is served then.

**Test.** tests/history/test_baselines.py: `test_distinct_weekday_with_one_recent_day_has_the_pooled_typical_value`.
