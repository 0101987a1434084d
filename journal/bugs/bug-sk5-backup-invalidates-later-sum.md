# SK5: a backup's parts invalidate a later sum

State: fixed

Found by the independent tester `store-review`, a model.

- **Symptom:** the restore needed `--overwrite`, and then replaced 11 by 3. A regression of SJ1's fix.
- **Cause:** with the backup's parts, a whole value between the store's two parts became a correction, as it would have been without the loss.
- **Attempt:** an exemption for such sums dropped confirmed corrections (SK15, SL4), and was undone. The restore asks first, and then gives what a
  store without the loss has.
- **Test:** `test_parts_of_the_backup_invalidate_no_later_sum` in tests/storage/test_backup.py, which is expected to fail.
- **In 0.7.0:** A restore adds no part to a reading that the store has, so the sum 11 stays, and the backup's 91 is reported. The test is no longer expected to fail. See ../restore-fills-gaps.md.
