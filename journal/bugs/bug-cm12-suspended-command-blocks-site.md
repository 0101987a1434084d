# CM12: a suspended command blocks a start or the feed

State: fixed

Found by the independent tester `commands`, a model.

- **Symptom:** a site did not start beside a suspended import. Beside a suspended `add-token`, one annotation blocked all later posts.
- **Cause:** at a stopped site, a command held the write transaction itself. The worker waited for the lock on the site's files without a timeout.
- **Fix:** commands always write through their child process. An annotation gets 503 after 2 s.
- **Cost:** a writing command at a stopped site starts one more process.
- **Test:** `test_command_at_a_stopped_site_holds_no_write_transaction` in tests/cli/test_changes.py, and
  `test_annotation_behind_a_suspended_command_does_not_block_the_feed` in tests/end_to_end/test_data_faults.py.
