# PA10: a corrected file joins an interrupted import's change

State: fixed

Found by the independent tester `pairs`, a model.

- **Symptom:** the undo of the interrupted import removed all 288,000 readings of the corrected one. A regression of CM9's fix.
- **Cause:** the digest covered only the first operation.
- **Fix:** it covers all readings.
- **Test:** `test_only_equal_readings_complete_an_interrupted_import` in tests/cli/test_changes.py.
