# FZ2: A drop just before a declared closure is served after its end

State: fixed

Found by the independent tester `forecast-second`, a model. It served 55 for 155.

**Cause.** After the fix of FC33, a single reading made a detector part of the shift.

**Fix.** A majority that is now silent must have reported at least 30 minutes into the shift.

**Test.** tests/history/test_screening.py: `test_shift_omits_a_majority_whose_declared_closure_began_early`.
