# SD2: an older backup of 0.5.0 redoes an undone import

State: fixed

Found by the independent tester `store-followup`, a model.

- **Symptom:** 384 undone readings returned as gaps. A regression, in no release.
- **Cause:** The state of a format 2 change was ordered by its store's version, which a merge did not carry over.
- **Fix:** That version becomes the change's own reversal stamp.
- **Test:** `test_older_backup_does_not_redo_an_undone_import` in tests/compatibility/test_reading_store.py.
