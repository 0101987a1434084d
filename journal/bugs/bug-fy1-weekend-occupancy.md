# FY1: A read token recovers the occupancies of a first Saturday

State: fixed

Found by the independent tester `serving-followup`, a model. It got 360 of 360.

**Cause.** The fix of FX7 counted days of any type.

**Fix.** The finer steps need 4 days of the same type at that time, and apply only to `typical`.

**Test.** tests/history/test_baselines.py: `test_typical_occupancy_of_a_single_weekend_day_is_coarse`.
