# TL1: the upgrade from 0.4.0 deletes files that only one replica has

State: fixed

Found by the independent tester `tools`, a model. A queued closure, a source description and `identity-next.pem` were
gone.

Cause: The migration marked every local file as unedited, so one that the first trainer lacked counted as deleted.

Fix: A file for which 0.4.0 had no digest is proposed as new. An edit at a replica that had never started is kept as
`.rejected`.

Test: `tests/site/test_configuration_files.py::test_file_that_only_one_replica_of_log_format_1_has_is_shared`.
