# SH3: OP6 recurs at a site that has only run 0.5.0

State: fixed

Found by the independent tester `last-store`, a model.

- **Symptom:** an import was confirmed, and hidden by the mount.
- **Cause:** SG6's fix required a marker that 0.5.0 does not write.
- **Fix:** that fix was undone.
- **Test:** `test_import_refuses_an_empty_state_directory` in tests/cli/test_changes.py.
