# OP10: `cp -a COPY/* DIR` at one follower revives revoked tokens at all

State: partly fixed

Found by the independent tester `lifecycle`, a model. The current write token and a closure were gone too.

Cause: The shell's `*` omits `.shared-files.json`, so the old files differed from their recorded origins like hand edits.

Fix: At a start, a file is an old copy if its modification time precedes its origin's, or if an item has the value
of an unverified log that is older than its origin. It is kept as `NAME.rejected` and written again, as is any absent file.
A first rule, which rejected every edit beside an older log, caused RE1. Old files that get new times and come
without an old log still apply (RF4). A revocation is no evidence (RF3).

Test: `tests/site/test_configuration_files.py::test_files_that_return_with_an_old_log_are_no_edits`.
