# ST6: a repeated large post undoes a correction

State: fixed

Found by the independent tester `clients`, a model.

- **Symptom:** A repetition that was split differently, or followed an upgrade from 0.4.0, reverted corrections and deletions.
- **Cause:** Each operation had its own request id, made from its position.
- **Fix:** A request has one id and one stamp. The id that 0.4.0 gave its first operation is found too. See write-stamps.md.
- **Test:** `test_repetition_that_is_split_differently_keeps_a_correction` in tests/api/test_readings_endpoint.py.
