# ST28: a full disk kills processes with SIGBUS

State: fixed

Found by the independent tester `review`, a model.

- **Symptom:** On btrfs the worker, a replica's server and `site export` died, and on ext4 with 1 KiB blocks the worker.
- **Cause:** A write to LMDB's mapped lock file needs new space under copy-on-write. SQLite's mapped index has holes if a block is smaller
  than a page.
- **Fix:** Both files are created without copy-on-write, and an unused older lock file is replaced. With small blocks, the archive refuses
  to work with under 1 MiB free. Checked on Linux 7.3. A btrfs snapshot, or another copy-on-write file system, may still need space for such
  a write; that was not tested.
- **Test:** tests/storage/test_full_disk.py.
