# OP12: a newer backup of 0.3.0 does not restore its corrections

State: fixed

Found by the independent tester `lifecycle`, a model.

- **Symptom:** 384 of 384 corrections were not restored over an older copy, even with `--overwrite`. A regression of OP1's fix.
- **Cause:** that fix took a value without a trace in the backup for a later one. Format 1 keeps no such traces.
- **Fix:** it applies only if the store has readings of an earlier format after the backup's newest, which an older copy lacks. Chunks that
  were written from then on keep their values at any age.
- **Test:** `test_backup_without_undo_history_corrects_an_older_copy` in tests/compatibility/test_reading_store.py.
