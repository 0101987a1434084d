# RJ3: a staged copy of `annotations.toml` deletes a newer closure

State: open, not reached

Found by the independent tester `replica-last`, a model. 0.5.0 does the same.

Cause: The staged `*.toml` file is shared too, and its own revision replaces the original one.

Fix: None. A file could keep the lines of other files, and be judged by the one with its own id.

Test: `tests/site/test_file_revisions.py::test_staged_annotations_keep_a_newer_closure`, which is expected to fail.
