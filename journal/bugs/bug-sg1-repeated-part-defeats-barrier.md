# SG1: ST47 recurs if the recreated store got one repeated part

State: fixed

Found by the independent tester `store-third`, a model.

- **Symptom:** the restore replaced a later correction of 3 by the old sum, 91.
- **Cause:** any own part counted as proof that the store had seen the backup's.
- **Fix:** only a complete own sum counts.
  Since SJ1's fix, barriers are derived instead. See write-stamps.md.
- **Test:** `test_outdated_parts_of_the_backup_replace_no_later_value` in tests/storage/test_backup.py.
