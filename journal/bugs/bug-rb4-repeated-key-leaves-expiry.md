# RB4: history that is sent again with its key still expires

State: fixed

Found by the independent tester `upgrade`, a model. It remained of ST2.

- **Symptom:** 0.5.0 took old parts with a key. After the upgrade, the same request got 200, and retention deleted all 1,728 readings.
- **Cause:** a repetition writes no cell that is stored already, and only a write exempted a chunk from retention.
- **Fix:** the repetition of a request of format 2 exempts its chunks if its readings are old.
- **Test:** `test_repetition_exempts_old_readings_from_retention` in tests/compatibility/test_reading_store.py, which failed without the fix.
