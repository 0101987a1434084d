# ST55: a restore needs `--overwrite` if it completes a pending correction

State: fixed

Found by a model, with tests/storage/test_store_model.py.

- **Symptom:** a recreated store had a whole value and one later part, and the backup the other part. The restore was refused.
- **Cause:** the new sum changes a stored value, and `--overwrite`, which also undoes later deletions, is the only consent.
- **Attempt:** no consent for a value whose new stamp is later than the backup and the stored value. That passed the test, but a restore
  without `--overwrite` then changed stored values, against U12. The model's dense seed 2091 and
  `test_older_state_does_not_undo_a_correction_in_the_backup` failed, and it was undone.
- **Open:** only a separate option could give that consent. The refusal changes nothing, and `site redo` repeats what `--overwrite` has undone.
- **Test:** `test_restore_completes_a_pending_correction_without_consent` in tests/storage/test_backup.py, which is expected to fail.
- **In 0.7.0:** The restore is no longer refused. The correction stays pending until its other part is sent (`test_pending_correction_stays_pending_after_a_restore`). See ../restore-fills-gaps.md.
