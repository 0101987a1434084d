# SK5: a backup's parts invalidate a later sum

State: fixed

Found by the independent tester `store-review`, a model.

- **Symptom:** the restore needed `--overwrite`, and then replaced 11 by 3. A regression of SJ1's fix.
- **Cause:** with the backup's parts, a whole value between the store's two parts became a correction, as it would have been without the loss.
- **Fix:** the restore adds an exemption, as a retry does, so the confirmed sum stays. If the backup's part completes a sum that replaces a
  stored value, the restore still needs consent.
- **Test:** `test_parts_of_the_backup_invalidate_no_later_sum` in tests/storage/test_backup.py.
