# SC5: a part that 0.5.0 stored is still summed after its undo

State: fixed

Found by the independent tester `store-changes`, a model.

- **Symptom:** 905 was stored for 10. A regression, in no release.
- **Cause:** Migrated parts belonged to no change.
- **Fix:** They belong to the last post change that wrote their sum.
- **Test:** `test_undone_part_is_not_summed_again` in tests/compatibility/test_reading_store.py.
