# OP2: a write between a restore and the start hides `readings_lost`

State: fixed

Found by the independent tester `lifecycle`, a model.

- **Symptom:** 840 of 1,080 confirmed readings were absent, and no problem said so.
- **Cause:** the restore recorded the loss as the store's version plus one, which the next write reached.
- **Fix:** the checkpoint's mark has the missing version in its own field. Only a backup with that version clears it.
- **Test:** `test_only_a_complete_backup_ends_a_loss_before_the_start` in tests/storage/test_backup.py.
