# ST11: `restore --readings-only` reverts concurrent corrections

State: fixed

Found by the independent tester `operations`, a model.

- **Symptom:** Corrections that were posted during the restore got the backup's values.
- **Cause:** The restore listed the later posts once, and then wrote without a condition.
- **Fix:** Each operation compares stamps within its own transaction.
- **Test:** `test_restore_keeps_corrections_that_are_posted_while_it_runs` in tests/cli/test_changes.py.
