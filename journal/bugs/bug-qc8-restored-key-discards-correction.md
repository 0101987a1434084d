# QC8: After a rollback and a restore, a repeated correction is not stored

State: open

Found by the independent tester `tools`, a model. It got 200 with `superseded`.

**Cause.** A restore copies every idempotency key, also of posts whose values the store has not taken.

**Test.** tests/cli/test_command_sequences.py: `test_repeated_correction_is_stored_after_a_rollback_and_a_restore`. The scripts are in [experiments/finds/tools](../experiments/finds/tools/FINDS.md).
