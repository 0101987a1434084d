# ST41: a backup whose clock was ahead wins over later posts

State: partly fixed

Found by the model that wrote the write stamps, from their design.

- **Symptom:** a site writes with a clock that is ahead, and is backed up. Its store is lost or rolled back, and a post then corrects a reading
  that the backup has. The restore asks for `--overwrite`, and then gives that reading the backup's value.
- **Cause:** stamps never decrease, so they stay ahead after the clock is corrected.
- **Fix:** a new store has another history id, and its writes are moved after those of a backup that is dated in the future. A rolled-back
  store shares its first writes with the backup, and nothing records where they end. Moving all of them would revert the backup's
  corrections (ST16). That case stays: the restore counts the readings, needs consent, and keeps a copy of the store.
- **Test:** `test_later_post_stays_although_the_clock_of_the_backup_was_ahead` in tests/storage/test_backup.py; `rollback` is expected to fail.
