# SC7: `site delete` leaves the parts of incomplete readings

State: fixed

Found by the independent tester `store-changes`, a model.

- **Symptom:** a part in a deleted period was summed with a later one.
- **Cause:** the command did nothing if its count found no whole reading.
- **Fix:** it counts incomplete readings too.
- **Test:** `test_deletion_of_only_a_pending_part_takes_effect` in tests/cli/test_changes.py.

Its two other cases are in bug-st10-stale-parts.md and bug-st40-repeated-post-defeats-undo.md.
