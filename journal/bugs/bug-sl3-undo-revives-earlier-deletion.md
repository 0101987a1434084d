# SL3: a deletion's printed undo reverts an earlier one

State: fixed

Found by the independent tester `store-last`, a model.

- **Symptom:** deleted readings returned. A regression of CM9's fix.
- **Cause:** a deletion's description has only its detectors, so a wider one passed for a repetition.
- **Fix:** a deletion names only a run with the same span and detectors (SL6).
- **Test:** `test_later_deletion_joins_no_interrupted_one` in tests/cli/test_changes.py.
