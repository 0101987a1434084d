# SH4: a restored barrier invalidates a part from after the backup

State: fixed

Found by the independent tester `last-store`, a model.

- **Symptom:** a sum stayed 3 instead of 7. A regression of SG1's fix.
- **Cause:** the barrier had the stamp of the whole value.
- **Fix:** it has the first stamp after the backup.
  Since SJ1's fix, barriers are derived instead. See write-stamps.md.
- **Test:** `test_restored_barrier_covers_only_the_parts_of_the_backup` in tests/storage/test_backup.py.
