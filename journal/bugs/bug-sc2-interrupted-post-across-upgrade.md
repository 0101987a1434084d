# SC2: a large post that is repeated after the upgrade stays incomplete

State: fixed

Found by the independent tester `store-changes`, a model.

- **Symptom:** 200, and 138,240 readings kept their old values. A regression, in no release.
- **Cause:** The record of 0.5.0's first operation stood for the whole request.
- **Fix:** An operation that 0.5.0 has not recorded is stored as a new write.
- **Test:** `test_repetition_completes_an_interrupted_post_and_keeps_a_correction` in tests/compatibility/test_reading_store.py.
