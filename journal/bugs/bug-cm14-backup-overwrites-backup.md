# CM14: a backup overwrites a concurrent one

State: fixed

Found by the independent tester `commands`, a model.

- **Symptom:** two backups to one name exited with 0, and one was lost.
- **Cause:** the name was checked only at the start.
- **Fix:** it is created exclusively just before the rename.
- **Test:** `test_backup_keeps_a_file_that_is_created_while_it_runs` in tests/storage/test_backup.py.
