# SZ3: a site that last ran 0.5.0 confirms an import without its disk

State: fixed

Found by the independent tester `last-serving`, a model.

- **Symptom:** that of SH3, which is the same bug.
- **Cause:** SG6's fix required a marker that 0.5.0 does not write.
- **Fix:** that fix was undone.
- **Test:** `test_import_refuses_an_empty_state_directory` in tests/cli/test_changes.py.
