# RH3: an edit that is staged in `site.new.toml` is rejected

State: fixed

Found by the independent tester `replica-review`, a model. Its revocation did not apply. This was a regression of RG1's fix.

Cause: The staged file is shared too, and its own revision replaced that of `site.toml`.

Fix: Other files keep the key, and get only the comment. That comment in `site.toml` shows that the staged file was renamed, not lost.

Test: `tests/site/test_file_revisions.py::test_edit_that_was_staged_in_a_shared_file_applies`.
