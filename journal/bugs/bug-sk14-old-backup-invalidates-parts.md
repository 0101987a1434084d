# SK14: a backup of 0.5.0 invalidates later parts

State: fixed

Found by the independent tester `store-review`, a model.

- **Symptom:** a restore needed `--overwrite`, and replaced 7 by 3.
- **Cause:** the backup's corrected parts got a barrier, which covered the store's too, since all have the stamp 0.
- **Fix:** corrections are derived. The migration stores a barrier only where the sum was removed.
- **Test:** `test_corrected_parts_of_an_older_format_2_copy_invalidate_no_later_ones` in tests/storage/test_parts.py.
