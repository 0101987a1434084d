# TL12: A repeated `confirm-level` switches screening off

State: fixed

Found by the independent tester `tools`, a model. A later fault was served as 2,946 for 200.

**Cause.** The repetition confirmed a level from now, which erased the reference.

**Fix.** A detector that is not masked keeps the start of its last confirmation.

**Test.** tests/history/test_annotation_request.py: `test_each_detector_is_confirmed_from_its_own_change_and_only_once`.
