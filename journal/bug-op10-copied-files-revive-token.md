# OP10: `cp -a COPY/* DIR` at one follower revives revoked tokens at all

State: fixed

Found by the independent tester `lifecycle`, a model. The current write token and a closure were gone too.

Cause: The shell's `*` omits `.shared-files.json`, so the old files differed from their recorded origins like hand edits.

Fix: If a file's origin has a change that the starting log lacks, its differences are not shared. It is kept as
`NAME.rejected` and written again. Cost: that also holds for a real edit that is made together with deleting `state/`.
Old files that are put back without their `state/` are the same as a hand edit, and still apply.

Test: `tests/site/test_configuration_files.py::test_files_that_return_with_an_old_log_are_no_edits`.
