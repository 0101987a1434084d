# SE3: the repair of an overwritten chunk needs `--overwrite`

State: open, not reached

Found by the independent tester `store-final`, a model.

- **Symptom:** a plain restore over one corrupt chunk was refused, and changed nothing. A regression of ST3's fix.
- **Cause:** salvage keeps the chunk's intact older layers, whose values the backup then seems to replace. It should add the backup's layers first.
- **Test:** `test_repair_of_an_overwritten_chunk_needs_no_consent` in tests/storage/test_backup.py, which is expected to fail.
