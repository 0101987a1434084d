# FC20: `typical` is up to 70% too high at hourly intervals

State: fixed

Found by the independent tester `values`, a model. It was 139 for 82 at 05:00.

**Cause.** It was smoothed over 5 bins of any length.

**Fix.** Smoothing reaches at most 20 minutes. At intervals of 30 minutes or more, values are therefore rounded 3 times
as coarsely, and are `null` until about 3 similar days are known.

**Test.** tests/history/test_baselines.py: `test_typical_flow_of_long_intervals_keeps_the_morning_rise`.
