# RE2: OP10 remains for a copy from a time without other replicas

State: fixed

Found by the independent tester `replica-second`, a model.
A revoked token worked again at all replicas.

Cause: OP10's fix skipped a log with one member, and a copy without a log left the current one in place.

Fix: Each file now states its revision; see [file-revisions.md](../file-revisions.md).

Test: `tests/site/test_file_revisions.py::test_copy_from_before_the_first_replica_changes_nothing`.
