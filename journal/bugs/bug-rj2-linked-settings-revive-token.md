# RJ2: an old copy in a linked or mounted `site.toml` revives a token

State: fixed

Found by the independent tester `replica-last`, a model. 0.5.0 does the same.

Cause: Such a file keeps its revision, so the copy equals an edit.

Fix: A file that would bring back a token or an approval that was deleted after its revision, or that has no revision, counts as an old copy,
even if that revision is the recorded one. On three real replicas, with a link and with a bind mount, the revoked token got 401 at all of them,
and `replica_change_rejected` was reported.

Cost: In such a file, a revoked token returns only with `replica_revision = "current"`. The rejection replaces a link by a regular file, as any
change from elsewhere does. A mounted file stays as it is, and is reported until it is corrected.

Test: `tests/site/test_file_revisions.py::test_old_copy_in_a_symbolic_link_revives_no_token`, which failed without the fix, and
`test_revoked_token_can_be_restored_on_purpose`.
