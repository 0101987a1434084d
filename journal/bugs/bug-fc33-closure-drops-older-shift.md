# FC33: Detectors that reopen lose the site's older shift

State: fixed

Found by the independent tester `forecast-final`, a model. 13 of 16 were served at 102 for 65, without `undecided`.

**Cause.** The fix of FY2 omitted a silent or closed majority, even if its own readings had started the shift.

**Fix.** It is omitted only if it has not shown the shift for over 30 minutes (FZ2, FZ9).

**Test.** tests/history/test_screening.py: `test_shift_includes_a_majority_that_showed_it_before_a_declared_closure`.
