# ST27: a suspended command blocks the feed

State: fixed

Found by the independent tester `known`, a model.

- **Symptom:** After Ctrl-Z of an import, posts got 503 until it was resumed.
- **Cause:** The command held LMDB's write lock.
- **Fix:** While the site runs, a child process in its own session applies the operations. The script now ends with "the import was never
  suspended inside a transaction": all of its 50 posts succeed. Cost: one more process per command. Freezing that child too, as with its
  whole cgroup, still blocks the feed.
- **Test:** `test_suspended_import_does_not_block_the_feed` in tests/end_to_end/test_data_faults.py.

The fault run then showed the child's traceback after an error at opening the store. That error is now its reply:
`test_writer_process_reports_a_failure_at_opening_without_a_traceback` in tests/storage/test_readings.py.
