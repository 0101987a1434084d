# AL6b: A hand-written closure that cannot apply is ignored silently

State: fixed

Found by the independent tester `alerts`, a model. Without `end`, it was listed, but the forecast was 22 for 0. 0.5.0 has it too.

**Cause.** Only the API checked the period and the detectors.

**Fix.** `annotations_rejected` names a closure or event without an end after its start, or one that has not ended and names an unknown detector. The other
annotations stay in force.

**Test.** tests/site/test_screening_file.py: `test_closure_that_cannot_apply_is_reported`, which failed without the fix.
