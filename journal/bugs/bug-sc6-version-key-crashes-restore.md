# SC6: a damaged version key of format 2 crashes a restore

State: fixed

Found by the independent tester `store-changes`, a model.

- **Symptom:** An `OverflowError`, or a false report of a loss. A regression, in no release.
- **Cause:** Stamps were derived from the key's version, which has no checksum.
- **Fix:** A version above the store's is ignored.
- **Test:** `test_damaged_version_key_loses_nothing` in tests/compatibility/test_reading_store.py.
