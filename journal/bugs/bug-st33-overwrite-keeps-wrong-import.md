# ST33: `restore --overwrite` keeps a wrong import

State: fixed

Found by the independent tester `storage`, a model.

- **Symptom:** It printed "Undid", but the values of a repeated import, or of one after a deletion, stayed.
- **Cause:** An import counted as harmless if it had overwritten nothing at its time.
- **Fix:** It is also undone if it covers other values once the rest is undone.
- **Test:** `test_overwrite_undoes_an_import_that_covers_what_it_uncovers` in tests/storage/test_backup.py.
