# PA11: an import that spans `--qualify-ids` stays hidden

State: fixed

Found by the independent tester `pairs`, a model.

- **Symptom:** it exited with 0, and the export kept the old value.
- **Cause:** it wrote the former ids without aliases, and readers prefer the qualified column.
- **Fix:** commands compare their ids with the manifest before and after each operation, and stop with an error that says to repeat them.
- **Test:** `test_import_stops_if_the_ids_are_qualified_before_its_consent` in tests/cli/test_changes.py.
