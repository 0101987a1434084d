# RP52: an annotation of a detector that was just added gets 400

State: fixed

Found by a developer, a model, from a tester's lead. A replica that had been paused during the addition answered `unknown detector` in 1 of 2 runs,
although it accepted that detector's readings. A site without replicas has the same delay after a new manifest.

Cause: The request was checked against the worker's history, which keeps the former detectors until the new one has loaded. PA2 fixed that for posts only.

Fix: Such a request gets 503 with `Retry-After`, since confirming a level needs that history.

Test: `tests/api/test_annotation_endpoints.py`, which failed without the fix, and
`tests/end_to_end/test_returning_replica.py::test_first_annotation_accepts_a_detector_that_was_added_meanwhile`.
