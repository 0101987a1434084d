# DR9: A backup without the reading store succeeds, and a restore ends `readings_lost`

State: fixed

Found by the independent tester `recovery`, a model. `site backup` created an empty store and exited with 0, and `site doctor` said "intact"
(`recovery/backup_of_missing_store_succeeds.py`). A move by backup and restore ended the report (`recovery/restore_ends_loss_report.py`).

**Cause.** Neither command compared the store with the version marker and the checkpoints, and a backup had no loss reports.

**Fix.** `site backup`, `export` and `changes` refuse a missing store that has had readings. `site doctor` reports a missing or old one. A backup has
the loss reports, gets one if the store is behind its marker, and then prints a warning. A restore saves the backup's reports before its first
reading, so a store that lacks nothing does not get a dismissed report back.

**Cost.** Backup format 3.

**Test.** tests/storage/backup/test_backup.py: `test_backup_of_a_missing_reading_store_is_refused`,
`test_backup_of_a_rolled_back_store_reports_the_loss`, `test_restore_keeps_the_loss_reports_of_its_backup`.
