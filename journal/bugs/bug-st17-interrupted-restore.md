# ST17: a repeated restore loses posts after an interruption

State: fixed

Found by the independent tester `operations`, a model.

- **Symptom:** 12,000 posts stayed in `replaced-*/`, which nothing reads.
- **Cause:** The store was absent between two renames.
- **Fix:** The old file is copied, and then replaced by one rename.
- **Test:** `test_restore_can_be_repeated_after_an_interruption_at_any_sync` in tests/storage/test_backup.py.
