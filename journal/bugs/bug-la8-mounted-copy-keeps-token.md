# LA8: a token that is removed from a mounted old copy stays valid

State: fixed

Found by the independent tester `last-a`, a model. The tokens of a mounted `site.toml` went from A to B, to A and C, and to A. C still worked. This was a regression of RK4's fix.

Cause: A file that lists a revoked token is judged by its revision alone, and C was newer than that.

Fix: The removal of a token that this file has proposed applies in that case too.

Test: `tests/site/test_file_revisions.py::test_token_that_was_added_to_a_mounted_old_copy_can_be_revoked`, which failed without the fix.
