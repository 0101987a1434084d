# ST21: after a power loss, a flipped bit opens the previous commit

State: fixed

Found by the independent tester `known`, a model.

- **Symptom:** An acknowledged post was gone, and doctor said "intact".
- **Cause:** The commit marker was never synced, and a restored store had none.
- **Fix:** The reading store syncs its marker before it confirms, and a restore writes one. Cost: a third sync per commit. Comparing the
  older meta page with its free list would cost none, but LMDB leaves the same state after a failed write of a meta page, so intact stores
  would be refused.
- **Test:** `test_marker_is_durable_when_a_write_returns` in tests/storage/test_readings.py.
