# SJ2: a restored barrier invalidates parts that the whole value agreed with

State: fixed

Found by the independent tester `closing-store`, a model.

- **Symptom:** a later part had no effect: 3 instead of 5. A regression of ST47's fix.
- **Cause:** the whole value is compared with the backup's sum, not with that of both sides' earlier parts. See write-stamps.md.
- **Fix:** that of SJ1.
- **Test:** `test_parts_across_a_restore_give_the_same_sum_as_without_the_loss` in tests/storage/test_backup.py.
