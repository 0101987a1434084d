# SJ1: old parts replace a correction if their repetition spans a restore

State: fixed

Found by the independent tester `closing-store`, a model.

- **Symptom:** after a loss of state, one old part, the whole value 3, a restore and the other old part gave 91. A regression of SH4's fix; 0.5.0 fails too.
- **Cause:** the restored barrier is dated just after the backup, so the first repeated part stays valid. See write-stamps.md.
- **Fix:** no barrier is stored for a whole value. It is derived from the layers of both stores.
- **Test:** `test_parts_across_a_restore_give_the_same_sum_as_without_the_loss` in tests/storage/test_backup.py.
