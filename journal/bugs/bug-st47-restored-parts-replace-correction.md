# ST47: restored parts replace a correction that was posted before the restore

State: fixed

Found by a model, with the seeds 3084 and 5971 of tests/storage/test_store_model.py.

- **Symptom:** a store was lost, and got a whole value for a summed interval. After the restore, one repeated part brought the old sum back.
- **Cause:** the post added no barrier, since the store had no parts then.
- **Fix:** the restore adds the barriers for later whole values whose parts only the backup has.
  Since SJ1's fix, barriers are derived instead. See write-stamps.md.
- **Test:** `test_outdated_parts_of_the_backup_replace_no_later_value` in tests/storage/test_backup.py.
