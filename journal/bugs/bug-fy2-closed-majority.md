# FY2: An incident at 3 detectors is served for 13 that reopen

State: fixed

Found by the independent tester `serving-followup`, a model. It served 59 for 198.

**Cause.** After the fix of FX1, detectors in a declared closure were silent when a shift began, but not when it was
applied.

**Fix.** Both treat them as silent.

**Test.** tests/history/test_screening.py: `test_shift_omits_a_majority_in_a_declared_closure`.
