# ST55: a restore needs `--overwrite` if it completes a pending correction

State: open, not reached

Found by a model, with tests/storage/test_store_model.py.

- **Symptom:** a recreated store had a whole value and one later part, and the backup the other part. The restore was refused.
- **Cause:** the new sum changes a stored value, and `--overwrite`, which also undoes later deletions, is the only consent.
- **Open:** it needs a separate consent.
- **Test:** `test_restore_completes_a_pending_correction_without_consent` in tests/storage/test_backup.py, which is expected to fail.
