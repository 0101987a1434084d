# SK4: the feed clears the report of a lost import

State: fixed

Found by the independent tester `store-review`, a model.

- **Symptom:** 21,420 readings were absent, without a problem.
- **Cause:** only the gap after the newest reading was checked.
- **Fix:** commands also write `marker/commands.mdb`. If the store is behind it, only the operator ends the report.
- **Test:** `test_backlog_of_the_feed_ends_no_loss_of_history` in tests/cli/test_loss_reports.py.
