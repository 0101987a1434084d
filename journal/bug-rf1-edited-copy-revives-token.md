# RF1: an old copy that is edited before the start revives a token

State: fixed

Found by the independent tester `replica-third`, a model.
This was a regression of RE1's fix.

Cause: Whole files were compared with the old log.

Fix: One item that has returned to that log's value marks the file as old.

Test: `tests/site/test_configuration_files.py::test_old_copy_with_a_new_time_revives_no_token`.
