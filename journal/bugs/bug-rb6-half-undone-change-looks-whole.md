# RB6: `site changes` lists a half undone change as whole

State: fixed

Found by the independent tester `upgrade`, a model.

- **Symptom:** after the restore of a backup that was taken during a redo, an import was listed as undone, with 74,302 readings in force.
- **Cause:** only the last operation of an undo or redo changes the listed state. An interrupted import or deletion was not marked either.
- **Fix:** the list says `partly undone` if the change's layers differ from that state, and `unfinished`. The JSON has `is_partly_undone` and
  `is_unfinished`. A backup still has what the store had at that moment, and repeating the command completes it.
- **Test:** `test_interrupted_changes_are_listed_as_such` in tests/cli/test_changes.py, which failed without the fix.
