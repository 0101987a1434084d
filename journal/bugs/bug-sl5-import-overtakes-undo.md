# SL5: an import overtakes its undo

State: fixed

Found by the independent tester `store-last`, a model.

- **Symptom:** both exited with 0, and 76,185 readings stayed.
- **Cause:** the undo used the span that the change had when it was looked up.
- **Fix:** as for a post, the undo of an unfinished change first marks it, and then reads its span.
- **Test:** `test_undo_covers_an_import_that_ends_after_its_change_was_read` in tests/storage/test_state_machine.py.
- **Attack:** 40 undos raced with an import or deletion as separate processes. Either all was reverted, or the command exited with 1 and a
  repeated undo reverted it.
