# SF5: a restore omits the readings under an import of 0.5.0

State: fixed

Found by the independent tester `store-second`, a model.

- **Symptom:** the undo of that import left a gap of 120 readings. A regression of OP1's fix.
- **Cause:** that fix dropped the backup's conflicting cells.
- **Fix:** it moves the store's cells above them instead.
- **Test:** `test_undo_of_an_import_of_format_2_uncovers_the_value_of_the_backup` in tests/compatibility/test_reading_store.py.
