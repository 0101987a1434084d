# SD5: a rolled-back store's part of format 2 wins over the backup's

State: fixed

Found by the independent tester `store-followup`, a model.

- **Symptom:** 905 was stored for 11. A regression, in no release.
- **Cause:** Both had the stamp 0, and the store's won the tie.
- **Fix:** The side with the newer stamps of format 2 wins it.
- **Test:** `test_corrected_part_of_the_backup_replaces_that_of_an_older_store` in tests/compatibility/test_reading_store.py.
