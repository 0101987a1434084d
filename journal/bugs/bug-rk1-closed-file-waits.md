# RK1: a file that is closed late waits 10 s, and hides a confirmed closure

State: fixed

Found by the independent tester `replica-check`, a model. A dropped token worked for 9.8 s after the close. This was a regression of RP54's fix.

Cause: The kernel does not report a close, so the next poll came after 10 s. And the file counted as current while it waited.

Fix: Such a file is checked four times a second. If it lacks a committed change, that is a fault of the files, as in RP11: the replica hands over,
and answers posts and queries with 503 until the writer has closed it.

Test: `tests/end_to_end/test_outdated_replicas.py::test_file_with_a_writer_is_not_relied_on_and_applies_when_it_is_closed`, which failed without the fix.
