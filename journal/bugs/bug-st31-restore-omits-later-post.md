# ST31: a restore does not name a post that extended a change of the backup

State: fixed

Found by the independent tester `operations`, a model.

- **Symptom:** A later post that overwrote 1,440 readings was not mentioned.
- **Cause:** Only changes that the backup lacked were named.
- **Fix:** So are those that were updated since.
- **Test:** `test_restore_names_a_later_post_that_extended_a_change_of_the_backup` in tests/storage/test_backup.py.
