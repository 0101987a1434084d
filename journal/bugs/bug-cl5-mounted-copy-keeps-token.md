# CL5: a token from before a mounted old copy cannot be revoked there

State: fixed

- **Found by** the independent tester `closing`, a model, which also proposed the fix. A developer read it, and nobody has attacked it.
- **Symptom.** A mounted `site.toml` listed a revoked token, and another token was removed from it. That one still got 200, while
  `replica_change_rejected` was reported. This was a regression of RJ2's fix, which LA8's missed.
- **Cause.** Only the grants that an edit added were recorded as proposed, so the removal of the others was judged by the outdated revision.
- **Fix.** An edit that adds a grant records all of the file's grants. In the tester's 400 random sequences, ignored removals fell from 46 to 0.
- **Test.** `test_token_from_before_a_mounted_old_copy_can_be_revoked`, seen to fail.
