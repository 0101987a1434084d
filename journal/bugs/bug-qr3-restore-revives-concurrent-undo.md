# QR3: A restore fills the readings of an undo that runs beside it

State: fixed

Found by the independent tester `record`, a model (`record/restore_revives_undone_import.py`). An interrupted undo had the same effect without a race.

**Cause.** The restore read the ids of the undone changes once, and each chunk's layers later. It dropped the undone layers, so their cells looked like gaps.

**Fix.** For each chunk, it takes the ids of the undone layers, and then looks up the backup's changes in the store.

**Cost.** One lookup per change of a differing chunk, in place of one scan of all changes.

**Test.** tests/storage/backup/test_backup.py: `test_restore_keeps_an_undo_that_has_run_since_it_began`.
