# MB6: A restored registrar revokes nothing, and readmits a removed member

State: fixed

Found by the independent tester `alliance`, a model (`alliance/registrar_rollback.py`, `card_publishes_outdated_manifest.py`).

**Cause.** Sites ordered files only by revision, and remembered no removal. The registrar compared the manifest with the published revision only after a card had raised it.

**Fix.** [removals-after-rollbacks.md](../removals-after-rollbacks.md).

**Cost.** A signed file grows by about 100 bytes per certificate that its site's neighbors have ever lost. With a registrar of 0.7.0, an upgraded site asks for consent to a neighbor that returns, even with a policy.

**Test.** tests/membership/test_registrar_faults.py: `test_restored_registrar_revokes_and_readmits_nobody`, `test_outdated_manifest_gets_no_current_revision`, `test_withdrawn_key_is_not_published_with_a_revision_set_by_hand`.
