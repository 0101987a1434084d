# SM1: a future reading keeps later changes from becoming final

State: fixed

Found by the independent tester `store-check`, a model. A regression of LR3's fix.

- **Symptom:** with one reading 10 years ahead, a deletion was still listed after 200 days, with its values.
- **Cause:** the undo period began at the newest chunk, whatever its date.
- **Fix:** that chunk counts only once the clock has reached it. Until then it is misdated, or the clock is still behind and so measures the true age.
- **Test:** `test_future_reading_prolongs_no_undo_period` in tests/storage/test_state_machine.py, which failed without the fix.
