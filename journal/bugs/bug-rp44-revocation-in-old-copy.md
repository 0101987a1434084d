# RP44: a revocation by hand in a restored old copy does not apply

State: fixed

Found by a developer, a model, from reading RF1's fix. The token stays valid, and `replica_change_rejected` reports the file.

Cause: An old copy is rejected as a whole, since it also lacks the newer tokens, which must stay.

Fix: Each file now states its revision; see [file-revisions.md](../file-revisions.md). The edits of an old copy apply item by item.
A copy without a revision is still rejected whole, and reported: with a token deleted, it equals a copy from before that token.

Test: `tests/site/test_file_revisions.py::test_revocation_in_an_old_copy_applies`.
