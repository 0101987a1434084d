# RH4: a deployed `site.toml` without the current revision cannot revoke every token

State: fixed

Found by the independent tester `replica-review`, a model. A master copy dropped a token that it had added before a restart, or a file
without a revision dropped any. The token stayed valid, and `replica_change_rejected` was reported. 0.5.0 applied both. It is the price of
RG1's fix.

Cause: The file has the same bytes as a copy from before that token, which must not revoke it (RG1, RF4).

Fix: None is possible for both. `replica_revision = "current"` declares the intent, and the problem's remedy names it. The old behavior was
worse, since it was silent.

Test: `tests/site/test_file_revisions.py::test_master_copy_revokes_its_own_token_after_a_restart`, which is expected to fail.

Since 0.7.0: `site apply --overwrite` deploys a generated file with its revocations. Without that option it fails and lists them. A file in the directory is ignored and reported. The text above describes 0.6.0.
Test: `tests/site/test_documents.py::test_generated_file_needs_overwrite_and_then_revokes`.
