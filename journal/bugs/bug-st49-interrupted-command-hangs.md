# ST49: a terminated restore can hang

State: fixed

Found by the independent tester `store-second`, a model, once.

- **Symptom:** after SIGTERM, the command's only thread waited in `Environment.close`.
- **Cause:** probably an interrupt between a context manager's `yield` and its block, which leaves the store's lock held.
- **Fix:** the locks are reentrant.
- **Test:** `test_store_closes_after_an_interrupted_transaction` in tests/storage/test_readings.py, which produces that state directly.
