# SL1: an import before the start shrinks a loss

State: partly fixed

Found by the independent tester `store-last`, a model.

- **Symptom:** four lost days were reported as five minutes, and the feed cleared the report.
- **Cause:** the period begins after the newest reading at the start.
- **Fix:** after such a command, only the operator ends the report, which also says to look for earlier gaps.
- **Open:** the named period is still too short.
- **Tests:** `test_feed_ends_no_loss_that_an_import_has_followed` in tests/cli/test_loss_reports.py.
  `test_reported_period_precedes_an_import_before_the_start` is expected to fail.
