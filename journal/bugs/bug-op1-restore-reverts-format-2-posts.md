# OP1: a restore reverts corrections that 0.5.0 confirmed after the backup

State: fixed

Found by the independent tester `lifecycle`, a model.

- **Symptom:** after a return to 0.5.0 or a loss of state there, `restore --overwrite` gave 120 of 120 later corrections the backup's values.
- **Cause:** the stamp of a value of format 2 is its chunk's version, which says nothing across two histories.
- **Fix:** a backup that has replaced a value keeps it, or its change, for the undo period. A stored value of format 2 that the backup has
  no trace of is therefore from another history, and stays.
- **Limit:** it needs evidence that the store went on (OP12). Without that, or if the backup has a change of that reading, the stamps decide, with consent.
- **Test:** `test_restore_keeps_a_post_of_format_2_that_the_backup_never_had` in tests/compatibility/test_reading_store.py.
