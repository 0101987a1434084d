# SF8: OP7 recurs if the restore undoes an import, or is repeated

State: fixed

Found by the independent tester `store-second`, a model.

- **Symptom:** a masked unit got a forecast of 1,157 and no flag.
- **Cause:** the request to reload the history reused the undo's rewrite version. After an interruption, the store already had the backup's
  history id.
- **Fix:** that request takes a new version. The store records that it is restoring another history until the snapshot has arrived.
- **Tests:** `test_restored_screening_requests_a_reload_even_after_a_rewrite` in tests/storage/test_state_machine.py, and
  `test_repeated_restore_supplies_the_screening_snapshot` in tests/cli/test_changes.py.
