# ST18: an import during a restore is lost

State: fixed

Found by the independent tester `operations`, a model.

- **Symptom:** Readings of imports with exit status 0 were absent.
- **Cause:** The restore replaced a store that it had read earlier, without a lock.
- **Fix:** An intact store is changed in place, and an absent one is linked only if it is still absent. A corrupt one is read and replaced
  under a lock that every commit shares; a waiting writer then fails.
- **Test:** `test_concurrent_writer_keeps_its_writes_or_fails` in tests/storage/test_backup.py.
