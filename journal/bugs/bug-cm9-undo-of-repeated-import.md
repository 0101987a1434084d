# CM9: the undo that a repeated import prints leaves most of its values

State: fixed

Found by the independent tester `commands`, a model.

- **Symptom:** 19,800 of 28,800 wrong values remained.
- **Cause:** the interrupted run and its repetition were two changes. So were those of a deletion.
- **Attempt:** letting the repetition complete the first run's change caused PA10, CM16, SK1 and SK2, missed SK8, and was undone.
- **Fix:** a change is marked as unfinished until its last operation. The printed undo includes, and names, the unfinished imports with the same
  description within its span. The tester's script takes only one id from it.
- **Deletions:** see SL6.
- **Test:** `test_printed_undo_includes_the_interrupted_run` in tests/cli/test_changes.py.
