# FX3: A declared closure ends a detected one for good

State: fixed

Found by the independent tester `forecast-changes`, a model. A road that stayed closed was forecast at 152.

**Cause.** The fix of FC5 reset the detector's run of zeros, so it had no longer stopped with its neighbors.

**Fix.** The run goes on unless traffic ends it. The declaration replaces the closure only while it lasts.

**Test.** tests/history/test_screening.py: `test_detected_closure_goes_on_after_a_declared_part_of_it`.
