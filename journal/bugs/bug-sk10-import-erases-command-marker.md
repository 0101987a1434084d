# SK10: an import erases the evidence of a lost one

State: fixed

Found by the independent tester `store-review`, a model.

- **Symptom:** the feed cleared the report, while 4,320 imported readings were absent.
- **Cause:** the store's version overtook `marker/commands.mdb`.
- **Fix:** a store stays behind both markers until the site starts.
- **Test:** `test_later_import_and_backlog_end_no_loss_of_history` in tests/cli/test_loss_reports.py.
