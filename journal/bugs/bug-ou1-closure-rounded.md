# OU1: A closure zeroes every interval that it touches

State: fixed

Found by the independent tester `outputs`, a model. A closure of one minute gave 0 for 615 at an hourly site.

**Cause.** Forecasts used the rows that the period overlaps.

**Fix.** They fall by the share of seconds that are closed.

**Test.** tests/history/test_screening.py: `test_closure_lowers_an_interval_by_its_share_of_it`.
