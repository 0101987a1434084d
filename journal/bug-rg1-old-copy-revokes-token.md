# RG1: an old copy at one replica revokes a newer token at all

State: open, not reached

Found by the independent tester `last-ingest`, a model. After `cp -a COPY/*` of a copy from before `add-token`, all replicas answered
that token with 401, and reported no problem. 0.5.0 does the same.

Cause: Since RF3's fix, a missing token is no evidence of an old copy, so that a revocation by hand always applies.

Fix: None. The modification time could settle it for `cp -a`. But OP10, RE1, RE2, RF1, RF3 to RF5, RG1 and RP44 are one fault: the
age of a file is guessed from outside it. A revision that is written into each shared file would be copied with it, and need no guess.

Test: `tests/site/test_configuration_files.py::test_old_copy_revokes_no_newer_token`, which is expected to fail.
