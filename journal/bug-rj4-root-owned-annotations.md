# RJ4: an old copy of another user's `annotations.toml` deletes a newer closure

State: open, not reached

Found by the independent tester `replica-last`, a model. 0.5.0 does the same.

Cause: Such a file always seems to have a writer, so a hand edit gets no revision (RH7).

Fix: None. It could get one after 60 s without a write, and at a start.

Test: `tests/site/test_file_revisions.py::test_old_annotations_of_another_user_keep_a_newer_closure`, which is expected to fail.
