# RF1: an old copy that is edited before the start revives a token

State: fixed

Found by the independent tester `replica-third`, a model.
This was a regression of RE1's fix.

Cause: Whole files were compared with the old log.

Fix: Each file now states its revision; see [file-revisions.md](../file-revisions.md). A first fix compared single items with the log, and left RP44.

Test: `tests/site/test_file_revisions.py::test_old_copy_with_a_new_time_revives_no_token`.
