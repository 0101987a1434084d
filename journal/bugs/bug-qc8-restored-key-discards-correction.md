# QC8: A restored key keeps a repeated correction from being stored

State: open

Found by the independent tester `tools`, a model. After a rollback and a restore, a correction that only the backup has is in `different.csv`. Its
repeated post gets `superseded: true` and is not stored (`tools/restored_key_discards_correction.py`).

**Cause.** Since the fix of DR10, a restore copies every idempotency key, also of posts whose values it leaves as differences.

**Fix.** None. Import `different.csv`, or use a new key. Omitting such a key would let the repeated post replace a correction that was made after the
loss, without a report, which is worse.

**Cost.** None.

**Test.** tests/cli/test_command_sequences.py: `test_repeated_correction_is_stored_after_a_rollback_and_a_restore`, an expected failure.
