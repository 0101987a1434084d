# SF4: an import after a rollback hides `readings_lost`

State: fixed

Found by the independent tester `store-second`, a model.

- **Symptom:** 120 confirmed readings were absent, and no problem said so.
- **Cause:** the import raised the store's version past the marker's before the site compared them.
- **Fix:** a command advances a marker that is ahead before each of its operations.
- **Test:** `test_import_does_not_hide_a_rollback` in tests/cli/test_changes.py.
