# SD6: SC4 recurs after `--qualify-ids`

State: fixed

Found by the independent tester `store-followup`, a model.

- **Symptom:** 360 values stayed wrong after an undo. A regression, in no release.
- **Cause:** Salvage compared the ids without their aliases.
- **Fix:** It renames both sides.
- **Test:** `test_undo_history_of_the_backup_replaces_a_corrupt_one` in tests/storage/test_backup.py.
