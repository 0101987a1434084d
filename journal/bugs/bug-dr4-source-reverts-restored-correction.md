# DR4: A source replaces corrections after a rollback and a restore

State: fixed

Found by the independent tester `recovery`, a model. It replaced 30 of 30.

**Cause.** A restore only filled the gaps in the record of sent values.

**Fix.** The value with the later source time wins if the backup has a correction of it, and each cell keeps its own source time.

**Cost.** None.

**Test.** tests/sources/test_repeated_values.py: `test_restore_replaces_the_older_values_of_a_rolled_back_record`.
