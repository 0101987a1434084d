# FW2: One zero between two declared closures joins a shift

State: fixed

Found by the independent tester `last-forecast`, a model. It served 67 for 175.

**Cause.** The fix of FZ9 counted any single reading.

**Fix.** That fix is undone. Its replacement needs readings above 0 in 3 quarter hours of the shift.

**Test.** tests/history/test_screening.py: `test_shift_omits_a_majority_with_one_zero_between_two_declared_closures`.
