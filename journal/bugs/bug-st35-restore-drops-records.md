# ST35: a restore over a corrupt store discards parts, keys and undo history

State: fixed

Found by the independent tester `storage`, a model.

- **Symptom:** Pending parts were gone, a repeated key reverted corrections, and an import could not be undone.
- **Cause:** Only current chunks were salvaged.
- **Fix:** Every intact record is. A chunk whose layers are damaged keeps its readings.
- **Test:** `test_pages_without_records_take_none_with_them` in tests/storage/test_salvage.py, and tests/storage/test_store_model.py.
