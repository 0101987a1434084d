# SK7: an import that an undo overtakes reports success

State: fixed

Found by the independent tester `store-review`, a model.

- **Symptom:** 162,417 of 168,480 readings were stored.
- **Cause:** only an undo or a redo looked for a concurrent reversal.
- **Fix:** an import or deletion whose change was undone meanwhile ends with an error, which says to undo or redo it.
- **Test:** `test_import_fails_if_an_undo_overtakes_it` in tests/storage/test_state_machine.py.
