# RH6: a slow redirection into `annotations.toml` deletes all closures

State: fixed

Found by the independent tester `replica-review`, a model. This was a regression of RG1's fix.

Cause: The empty file was committed, and the content that followed then had an earlier revision.

Fix: An edit without a revision counts as a save of the editor that had the previous one.

Test: `tests/site/test_file_revisions.py::test_content_that_follows_a_truncation_applies`.
