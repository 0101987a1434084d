# CL1: a mounted old copy revokes a token again whenever it is added elsewhere

State: fixed

- **Found by** the independent tester `closing`, a model, which also proposed the fix. A developer read it, and nobody has attacked it.
- **Symptom.** After LA8's steps, the token got 401 each time that another replica added it (`mounted_copy_revokes_again.py`, which now passes).
- **Cause.** LA8's fix revoked the file's proposed grants, but kept them on record.
- **Fix.** A committed revocation leaves the record.
- **Failed attempt.** The first form also dropped grants that were still valid, so a revocation could be forgotten. The tester's fuzzing found that.
- **Test.** `test_token_that_a_mounted_old_copy_revoked_can_be_added_elsewhere`, seen to fail.
