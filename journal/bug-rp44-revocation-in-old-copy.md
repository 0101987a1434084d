# RP44: a revocation by hand in a restored old copy does not apply

State: open, not reached

Found by a developer, a model, from reading RF1's fix. The token stays valid, and `replica_change_rejected` reports the file.

Cause: An old copy is rejected as a whole, since it also lacks the newer tokens, which must stay.

Fix: None; see RG1.

Test: `tests/site/test_configuration_files.py::test_revocation_in_an_old_copy_applies`, which is expected to fail.
