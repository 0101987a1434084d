# ST19: `restore --overwrite` brings back an undone post

State: fixed

Found by the independent tester `operations`, a model.

- **Symptom:** 1,440 readings had values that neither the backup nor the site had.
- **Cause:** It redid a change that the backup knew, although later posts had extended it.
- **Fix:** Such a change keeps its state, and the backup's values are imported.
- **Test:** `test_restore_names_a_later_post_that_extended_a_change_of_the_backup` in tests/storage/test_backup.py.
