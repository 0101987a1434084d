# NW9: a read-only site directory hid rollbacks

State: fixed

- **Symptom:** with a writable `state/` in a read-only directory, `marker/` was never created, and nothing said so.
- **Cause:** every error at creating or writing the marker was suppressed, because a post is durable without it.
- **Fix:** the problem `marker_unwritable` lasts until a write succeeds, which each maintenance pass tries. A refusal to start would stop
  sites that mount their configuration read-only, and a full disk must not prevent a start. Such a site also has the marker's copy in memory,
  and reports a stop across a reboot as unverified: [loss-reports.md](../loss-reports.md).
- **Test:** `test_unwritable_marker_is_a_problem_until_it_can_be_written` in tests/cli/test_loss_reports.py.
