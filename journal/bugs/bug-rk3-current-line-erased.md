# RK3: a `current` line is erased from a backup copy

State: fixed

Found by the independent tester `replica-check`, a model. Its restore was then rejected. This was a regression of RJ3's fix.

Cause: The replica replaced that line by the copy's own revision, and kept the original's old line.

Fix: A `current` line removes the original's line too, so the copy counts as a newly written file.

Test: `tests/site/test_file_revisions.py::test_staged_copy_with_the_revision_current_is_restored`, which failed without the fix.
