# ST32: a restore replaces an intact store after any error

State: fixed

Found by the independent tester `storage`, a model.

- **Symptom:** After one EIO or a denied access, 4,308 readings were absent.
- **Cause:** Every error at opening counted as corruption.
- **Fix:** Other errors end the restore. A store behind its marker is salvaged.
- **Test:** `test_restore_stops_at_a_read_error_and_keeps_the_store` in tests/storage/test_backup.py, and
  `test_store_behind_its_marker_loses_only_the_last_commit` in tests/storage/test_salvage.py.
