# QE7: A restore keeps a source from sending a revision again

State: fixed

Found by the independent tester `pulls`, a model, in the first fix of DR4. The store kept 10 for the feed's 11.

**Cause.** The backup's newer record was restored, but not its reading.

**Fix.** A newer value is recorded only if the operator had changed its reading in the backup.

**Cost.** The restore reads the backup's chunk once more.

**Test.** tests/sources/test_repeated_values.py: `test_restore_replaces_the_older_values_of_a_rolled_back_record`.
