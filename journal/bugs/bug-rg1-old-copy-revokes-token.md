# RG1: an old copy at one replica revokes a newer token at all

State: fixed

Found by the independent tester `last-ingest`, a model. After `cp -a COPY/*` of a copy from before `add-token`, all replicas answered
that token with 401, and reported no problem. 0.5.0 does the same.

Cause: Since RF3's fix, a missing token is no evidence of an old copy, so that a revocation by hand always applies.

Fix: Each file now states its revision; see [file-revisions.md](../file-revisions.md). It lists the tokens that the file had.

Test: `tests/site/test_file_revisions.py::test_old_copy_revokes_no_newer_token`.
