# FX1: Silent detectors prevent any shift

State: fixed

Found by the independent tester `forecast-changes`, a model. With 20 of 40 silent for 2 days, a storm or a dead feed at
the others had no flag.

**Cause.** The fix of FC4 counted them as late for a week.

**Fix.** After an hour they do not count. If they are half of the site, the shift applies only to the others.

**Test.** tests/history/test_shift_evidence.py: `test_shift_applies_only_to_the_reporting_detectors_if_most_are_silent`.
