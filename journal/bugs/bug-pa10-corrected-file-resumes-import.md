# PA10: a corrected file joins an interrupted import's change

State: fixed

Found by the independent tester `pairs`, a model.

- **Symptom:** the undo of the interrupted import removed all 288,000 readings of the corrected one. A regression of CM9's fix.
- **Cause:** the digest covered only the first operation.
- **Fix:** that fix was undone. Each run is a change of its own.
- **Test:** `test_printed_undo_includes_the_interrupted_run` in tests/cli/test_changes.py requires two changes.
