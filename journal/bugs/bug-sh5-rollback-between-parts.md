# SH5: ST47 recurs in a store that was rolled back between two parts

State: fixed

Found by the independent tester `last-store`, a model.

- **Symptom:** one part brought the old sum back.
- **Cause:** one part from before the backup counted as proof that the store had all.
- **Fix:** only a complete sum counts.
  Since SJ1's fix, barriers are derived instead. See write-stamps.md.
- **Test:** `test_restored_barrier_covers_only_the_parts_of_the_backup` in tests/storage/test_backup.py.
