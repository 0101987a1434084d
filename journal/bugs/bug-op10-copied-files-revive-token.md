# OP10: `cp -a COPY/* DIR` at one follower revives revoked tokens at all

State: fixed

Found by the independent tester `lifecycle`, a model. The current write token and a closure were gone too.

Cause: The shell's `*` omits `.shared-files.json`, so the old files differed from their recorded origins like hand edits.

Fix: Each file now states its revision; see [file-revisions.md](../file-revisions.md). Earlier rules, from modification times and logs, caused
RE1, RF1 and RF3, and are deleted.

Test: `tests/site/test_file_revisions.py::test_old_copy_with_a_new_time_revives_no_token` and `test_old_copy_deletes_no_newer_file`.
