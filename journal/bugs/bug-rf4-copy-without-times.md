# RF4: `cp -r COPY/* DIR` of a copy from before `replica add` revives a token

State: fixed

Found by the independent tester `replica-third`, a model.
A revoked token worked again at all replicas, as in 0.5.0.

Cause: The files get new times, and the copy has no log, so the current one stays. They then look like a hand edit.

Fix: Each file now states its revision; see [file-revisions.md](../file-revisions.md). A `site.toml` without one is no edit.

Test: `tests/site/test_file_revisions.py::test_copy_from_before_the_first_replica_changes_nothing`.
