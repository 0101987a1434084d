# RE2: OP10 remains for a copy from a time without other replicas

State: partly fixed

Found by the independent tester `replica-second`, a model.
A revoked token worked again at all replicas.

Cause: OP10's fix skipped a log with one member, and a copy without a log left the current one in place.

Fix: A file that is older than its recorded origin is an old copy, whatever the log says.

Test: `tests/site/test_configuration_files.py::test_file_that_is_older_than_its_origin_is_no_edit`.
