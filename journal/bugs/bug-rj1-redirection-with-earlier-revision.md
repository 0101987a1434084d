# RJ1: a slow redirection deletes confirmed closures

State: fixed

Found by the independent tester `replica-last`, a model. This was worse than in 0.5.0.

Cause: The truncated file was committed as the deletion of all.

Fix: A file without the recorded revision is left alone while it is open for writing, for up to 60 s after its last write. The kernel
does not tell that for another user's file.

Test: `tests/site/test_file_revisions.py::test_slow_redirection_of_an_earlier_revision_deletes_nothing`.
