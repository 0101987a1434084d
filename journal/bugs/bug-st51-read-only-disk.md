# ST51: `site backup` and `export` fail on a read-only disk

State: fixed

Found by a model, from a lead.

- **Symptom:** "Read-only file system", as in 0.5.0, when an operator most needs a copy.
- **Cause:** LMDB's files were always opened for writing.
- **Fix:** after that error, `backup`, `export`, `changes` and `audit` open them read-only, without the lock file. A read fails if the store
  was written meanwhile through another mount.
- **Test:** `test_read_only_disk_can_be_exported_and_backed_up` in tests/cli/test_state_mounts.py.
