# FY10: A repeated `confirm-level` in a declared closure is stored again

State: fixed

Found by the independent tester `serving-followup`, a model. Three requests gave three annotations.

**Cause.** The fix of FX5 took a declared closure for a mask.

**Fix.** Only a detected one counts.

**Test.** tests/history/test_annotation_request.py: `test_confirmation_is_not_repeated_during_a_declared_closure`.
