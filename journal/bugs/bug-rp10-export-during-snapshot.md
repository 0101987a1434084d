# RP10: an export during a snapshot's installation empties the store

State: fixed

Found by the independent tester `review`, a model.

- **Symptom:** a follower had 1 of 1,294,356 readings, and doctor said "intact".
- **Cause:** the command created a lock file for the old data file, between the removal of the old lock file and the rename of the new data
  file. The worker then took that lock file's commit id, and with it the copy's empty meta page.
- **Fix:** opening a store takes a shared lock on its directory, and replacing its files an exclusive one.
- **Test:** `test_process_that_opens_a_store_during_its_replacement_does_not_empty_it` in tests/storage/test_environment.py.
