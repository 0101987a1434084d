# SK8: CM9 recurs after detectors are added

State: fixed

Found by the independent tester `store-review`, a model.

- **Symptom:** 6,927 readings remained after the printed undo.
- **Cause:** the key of CM9's first fix depended on the size of an operation.
- **Fix:** unfinished runs are found by their description and span.
- **Test:** `test_printed_undo_includes_the_interrupted_run` in tests/cli/test_changes.py, which does not add detectors.
