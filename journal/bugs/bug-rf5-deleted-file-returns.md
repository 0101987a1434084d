# RF5: an old copy brings a deleted file back

State: fixed

Found by the independent tester `replica-third`, a model.
A deleted closure returned at all replicas.

Cause: An absent file had no recorded time.

Fix: Each file now states its revision; see [file-revisions.md](../file-revisions.md). A first fix gave each deletion a time.

Test: `tests/site/test_file_revisions.py::test_old_copy_does_not_bring_a_deleted_file_back`.
