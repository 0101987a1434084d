# OU18: A stream misses an ETag change that comes from the manifest

State: fixed

Found by the independent tester `outputs`, a model. No event followed an edit of `speed_unit`.

Cause: Streams watched only the worker's content.

Fix: They watch the manifest's digest too.

Test: `tests/api/test_publishing.py::test_stream_sends_a_change_of_the_manifest`.
