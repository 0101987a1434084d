# TL4: `confirm-level` leaves one of two detectors masked

State: fixed

Found by the independent tester `tools`, a model. It served 31 for 265.

**Cause.** All detectors were confirmed from the earliest change, so the later one learned its old level again.

**Fix.** Each start gets an annotation of its own.

**Test.** tests/history/test_annotation_request.py: `test_each_detector_is_confirmed_from_its_own_change_and_only_once`.
