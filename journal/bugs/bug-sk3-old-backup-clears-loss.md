# SK3: an old backup and one day clear the report of a total loss

State: fixed

Found by the independent tester `store-review`, a model.

- **Symptom:** 12,960 of 21,600 readings were absent, without a problem.
- **Cause:** any restore counted as the whole history.
- **Fix:** only the operator ends that report.
- **Test:** `test_backlog_of_the_feed_ends_no_loss_of_history` in tests/cli/test_loss_reports.py.
