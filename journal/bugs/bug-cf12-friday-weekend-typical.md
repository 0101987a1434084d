# CF12: With a weekend of Friday and Saturday, Friday's typical value is a workday's

State: fixed

Found by the independent tester `settings`, a model. `typical` was 134, where 8 Fridays averaged 45.

**Cause.** Each Friday was clipped to the spread of Monday to Friday, and averaged with them.

**Fix.** If each of at least 4 such weekdays differs from the mean of the others by a factor of 1.25, only they count. The MAE
of `typical` fell by 0.2% to 3% on six series of five data sets, and rose by 0.5% on AMSTERDAM's speeds. Followed forecasts
keep the pooled course, which has no jumps. The network and screening still take Saturday and Sunday for the weekend.

**Test.** tests/history/test_baselines.py: `test_typical_flow_follows_a_weekend_of_friday_and_saturday`.
