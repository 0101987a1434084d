# SL4: SK15 recurs if the correction is repeated too

State: open, not reached

Found by the independent tester `store-last`, a model.

- **Symptom:** after a rollback to one pending part, the whole value 3 and the other part gave 91, which the restore kept.
- **Cause:** only the newest whole value counts, and that one is from after the backup, so it gets SK5's exemption.
- **Open:** without the exemption, SK5 returns.
- **Test:** `test_correction_that_an_older_copy_got_again_invalidates_its_part` in tests/storage/test_backup.py, which is expected to fail.
