# ST2: retention deletes history that was posted as parts

State: fixed

Found by the independent tester `feeds`, a model.

- **Symptom:** 30 s rows older than `retention_days` were confirmed, and deleted within an hour.
- **Cause:** `plan_post` tested only the age of whole intervals.
- **Fix:** it tests the parts too.
- **Test:** `test_history_that_is_posted_as_parts_never_expires` in tests/storage/test_state_machine.py.
