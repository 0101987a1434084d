# RE1: a revocation by hand is undone at a replica whose log lags

State: fixed

Found by the independent tester `replica-second`, a model.
The token stayed valid. This was a regression of OP10's fix.

Cause: Every edit counted as an old copy if the log was older than the files, as after a full or a new disk.

Fix: Each file now states its revision; see [file-revisions.md](../file-revisions.md). The log is no longer consulted.

Test: `tests/site/test_file_revisions.py::test_revocation_that_restores_earlier_values_applies`.
