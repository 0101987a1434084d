# QR1: Tokens cannot be revoked at replicas that still run 0.7.0

State: fixed

Found by the independent tester `record`, a model. After an installation over running replicas, `site revoke-token` failed with `ConnectionResetError`.

**Cause.** A command's connection had the replicas' wire version, although the requests for the status and for tokens had not changed.

**Fix.** Those requests have version 4, which both releases accept. Any other request that gets no answer names an earlier release as a possible cause.

**Cost.** None.

**Test.** tests/replica/test_replica_link.py: `test_only_changes_of_tokens_have_the_version_that_release_0_7_0_accepts`. Against running replicas of 0.7.0, `site revoke-token`, `replica list` and `site doctor` succeeded.
