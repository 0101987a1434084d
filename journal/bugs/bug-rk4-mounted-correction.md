# RK4: after an old copy in a mounted `site.toml`, a correction keeps a token that it drops

State: fixed

Found by the independent tester `replica-check`, a model. This was a regression of RJ2's fix.

Cause: The rejected copy could not be replaced, and was recorded as the state from which later edits differ.

Fix: A copy that was rejected for a revoked token is not recorded. It is judged again at each retry, and kept and logged once.

Test: `tests/site/test_file_revisions.py::test_mounted_file_can_be_corrected_after_an_old_copy`, which failed without the fix.
