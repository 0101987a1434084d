# RE1: a revocation by hand is undone at a replica whose log lags

State: fixed

Found by the independent tester `replica-second`, a model.
The token stayed valid. This was a regression of OP10's fix.

Cause: Every edit counted as an old copy if the log was older than the files, as after a full or a new disk.

Fix: The file itself must show that it is old; see OP10.

Test: `tests/site/test_configuration_files.py::test_revocation_applies_at_a_replica_whose_log_lags`.
