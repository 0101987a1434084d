# ST13: after 90 days, a restore reverts deletions and corrections

State: fixed

Found by the independent tester `review`, a model.

- **Symptom:** Deleted readings returned as gaps, and `--overwrite` reverted posted corrections.
- **Cause:** Both were known only from layers that finalization merged away.
- **Fix:** Tombstones and the origin of each value outlast it. See write-stamps.md.
- **Test:** `test_backup_wins_over_a_finalized_import_but_not_over_a_finalized_post` in tests/storage/test_backup.py, and
  tests/storage/test_store_model.py.
