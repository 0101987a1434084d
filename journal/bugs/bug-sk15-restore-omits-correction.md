# SK15: a restore omits a correction if an old part was repeated

State: fixed

Found by the independent tester `store-review`, a model.

- **Symptom:** 91 stayed instead of the backup's 3. A regression of SK5's fix.
- **Cause:** the backup's own whole value got the exemption.
- **Fix:** SK5's fix was undone.
- **Test:** `test_repeated_part_in_an_older_copy_replaces_no_correction_of_the_backup` in tests/storage/test_backup.py.
