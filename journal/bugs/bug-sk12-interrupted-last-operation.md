# SK12: CM9 recurs if the last operation is interrupted

State: fixed

Found by the independent tester `store-review`, a model.

- **Symptom:** 96 of 96 wrong values remained after the printed undo.
- **Cause:** the child process completed that operation, and so the change.
- **Fix:** a separate last operation writes no reading. An interruption during that short commit still leaves a finished change.
- **Test:** `test_printed_undo_includes_the_interrupted_run` in tests/cli/test_changes.py.
