# CM17: one day of readings clears the report of a total loss

State: fixed

Found by the independent tester `commands`, a model.

- **Symptom:** `readings_lost` ended after the feed's backlog, while nine of ten days were absent.
- **Cause:** the extent of such a loss is unknown, and only its last day was checked.
- **Fix:** the store must also have a backup's content or an import. Nothing can show whether those are complete.
- **Test:** `test_total_loss_remains_until_the_history_is_back` in tests/cli/test_loss_reports.py.
