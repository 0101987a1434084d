# ST20: a restore over a corrupt store brings deleted readings back

State: fixed

Found by the independent tester `known`, a model.

- **Symptom:** 360 deleted readings were stored again without `--overwrite`.
- **Cause:** Only current chunks were salvaged.
- **Fix:** Tombstones are salvaged like any record.
- **Test:** tests/storage/test_salvage.py.
