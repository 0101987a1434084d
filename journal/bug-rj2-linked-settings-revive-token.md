# RJ2: an old copy in a linked or mounted `site.toml` revives a token

State: open, not reached

Found by the independent tester `replica-last`, a model. 0.5.0 does the same.

Cause: Such a file keeps its revision, so the copy equals an edit.

Fix: None. A rule that no hand edit brings a revoked token back would need no revision.

Test: `tests/site/test_file_revisions.py::test_old_copy_in_a_symbolic_link_revives_no_token`, which is expected to fail.
