# CM17: one day of readings clears the report of a total loss

State: fixed

Found by the independent tester `commands`, a model.

- **Symptom:** `readings_lost` ended after the feed's backlog, while nine of ten days were absent.
- **Cause:** the extent of such a loss is unknown, and only its last day was checked.
- **Attempt:** also requiring a restore or an import accepted an old backup (SK3).
- **Fix:** only the operator ends that report, by deleting its file.
- **Test:** `test_backlog_of_the_feed_ends_no_loss_of_history` in tests/cli/test_loss_reports.py.
