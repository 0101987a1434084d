# PR10a: an isolated serving replica reports a stalled worker

State: fixed

Found by the independent tester `promises`, a model.

- **Symptom:** 22 of 25 statuses said that a healthy worker makes no progress.
- **Cause:** the worker was observed only when the core ran, which was then every 3 s.
- **Fix:** the core runs at least once a second.
- **Test:** `test_idle_replica_observes_its_worker_before_it_counts_as_stalled` in tests/site/test_replica.py.
