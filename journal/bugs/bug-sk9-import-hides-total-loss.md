# SK9: an import before the first start hides a total loss

State: fixed

Found by the independent tester `store-review`, a model.

- **Symptom:** 21,435 readings were absent, without a problem.
- **Cause:** recent readings without checkpoints overrode the marker.
- **Fix:** only a restore excuses the marker. Without checkpoints, the loss counts as total.
- **Test:** `test_import_before_the_first_start_hides_no_total_loss` in tests/cli/test_loss_reports.py.
