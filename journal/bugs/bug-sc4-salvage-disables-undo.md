# SC4: a restore over a corrupt layer record disables an undo

State: fixed

Found by the independent tester `store-changes`, a model.

- **Symptom:** The undo of an import that the backup has changed no reading. A regression, in no release.
- **Cause:** The chunk's readings were salvaged without their changes, and outlasted the backup's layers.
- **Fix:** Cells that the backup has too are left to it.
- **Test:** `test_undo_history_of_the_backup_replaces_a_corrupt_one` in tests/storage/test_backup.py.
