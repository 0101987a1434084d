# QC8: A restored key keeps a repeated correction from being stored

State: fixed

Found by the independent tester `tools`, a model. After a rollback and a restore, a correction that only the backup has is in `different.csv`. Its
repeated post gets `superseded: true` and is not stored (`tools/restored_key_discards_correction.py`).

**Cause.** Since the fix of DR10, a restore copies every idempotency key, also of posts whose values it leaves as differences.

**Fix.** The restore marks a key `is_unapplied` if the store still has the value that its post replaced in the backup. That order needs no clock. The repeated post is then stored with a stamp before the restore, so every later write stays. Omitting the key would have let it replace a correction that was made after the loss.

**Cost.** A restore merges the layers of each differing chunk once more.

**Test.** tests/cli/test_command_sequences.py: `test_repeated_correction_is_stored_after_a_rollback_and_a_restore`.
