# ST41: a backup whose clock was ahead wins over later posts

State: fixed

Found by the model that wrote the write stamps, from their design.

- **Symptom:** a site writes with a clock that is ahead, and is backed up. Its store is lost or rolled back, and a post then corrects a reading
  that the backup has. The restore asks for `--overwrite`, and then gives that reading the backup's value.
- **Cause:** stamps never decrease, so they stay ahead after the clock is corrected. Nothing recorded where a copy had diverged.
- **Fix:** a copy can diverge only when it is opened, so a store records its last 64 sessions. A session that the backup lacks is later if it
  began after the backup's date, or if that date is in the future. The restore first moves all stamps from there on above the backup's.
- **Rejected:** stamps that advance with the clock while they are ahead. Two writers with different clocks would push them on without bound.
- **Open:** the backup itself has the wrong date, which has passed at the restore but had not at the post. Store and backup then equal those of
  a copy that really was corrected and backed up later, where the backup must win. The fix also needs the session: replicas record none,
  and 64 later commands or starts displace it. The restore counts the readings, needs consent, and keeps a copy of a stopped site's store.
- **Tests:** `test_later_post_stays_although_the_clock_of_the_backup_was_ahead` in tests/storage/test_backup.py.
  `test_later_post_stays_once_the_wrong_date_of_the_backup_has_passed` is expected to fail.
- **In 0.7.0:** A restore no longer orders two histories. The later post stays, and the backup's value is reported. The test is no longer expected to fail. See ../restore-fills-gaps.md.
