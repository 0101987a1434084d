# OU13: An occupancy site forecasts over 100%

State: fixed

Found by the independent tester `outputs`, a model. An upper bound was 104.8%.

**Cause.** Values were limited only at 0.

**Fix.** Forecasts, bounds and typical values are limited to full occupancy.

**Test.** tests/history/test_baselines.py: `test_served_occupancy_is_at_most_full`.
