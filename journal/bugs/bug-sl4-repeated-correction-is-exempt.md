# SL4: SK15 recurs if the correction is repeated too

State: fixed

Found by the independent tester `store-last`, a model.

- **Symptom:** after a rollback to one pending part, the whole value 3 and the other part gave 91, which the restore kept.
- **Cause:** only the newest whole value counts, and that one is from after the backup, so it gets SK5's exemption.
- **Fix:** SK5's fix was undone.
- **Test:** `test_correction_that_an_older_copy_got_again_invalidates_its_part` in tests/storage/test_backup.py.
- **Attack:** 400 seeds of the comparisons with a second store in tests/storage/test_parts.py passed.
