# RP8: a sparse post stops the replicas of a large site

State: fixed

Found by the independent tester `clients`, a model.

- **Symptom:** one post of 90 KB at 2,500 detectors caused elections, and 503 at every replica.
- **Cause:** an operation was bounded in intervals only, so it became a dense matrix of 86 MB in one log entry.
- **Fix:** an operation has at most 350,000 cells, and omits the detectors without a value.
  The log refuses a command of over 16 MB (`test_oversized_command_is_refused` in tests/site/test_replica.py).
- **Test:** `test_sparse_post_has_small_operations` in tests/api/test_readings_endpoint.py.
