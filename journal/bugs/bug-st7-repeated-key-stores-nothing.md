# ST7: a repeated key confirms rows that it does not store

State: fixed

Found by the independent tester `clients`, a model.

- **Symptom:** 200 with `accepted=2`, and the older value stayed.
- **Cause:** A repetition skipped every cell that the store had ever held.
- **Fix:** It writes with the stamp of its first attempt, which wins over older values only.
- **Test:** `test_repetition_overwrites_an_older_value_with_a_row_that_was_rejected` in tests/api/test_readings_endpoint.py.
