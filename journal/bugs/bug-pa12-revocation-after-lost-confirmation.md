# PA12: a revocation by hand is undone after a crash

State: fixed

Found by the independent tester `pairs`, a model. The token had just been added by hand when its replica was killed. It stayed valid, and
nothing was reported.

Cause: The origin was recorded only after the commit, so the file without the token looked unedited.

Fix: The tokens that an edit adds are recorded before they are proposed.

Test: `tests/site/test_file_revisions.py::test_revocation_applies_after_a_crash_that_followed_the_addition`.
