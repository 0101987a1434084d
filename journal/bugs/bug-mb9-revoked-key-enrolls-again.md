# MB9: A revoked key can enroll again

State: fixed

Found by the independent tester `alliance`, a model (`alliance/revoked_key_enrolls_again.py`).

**Cause.** Nothing recorded the revoked fingerprints.

**Fix.** `region revoke` records them. The registrar and `region add` refuse them, and name `rotate-certificate --stolen`.

**Cost.** A key that was revoked by mistake must be replaced. Revocations of 0.7.0 are not known.

**Test.** tests/membership/test_registrar_faults.py: `test_revoked_key_cannot_return_but_a_removed_one_can`.
