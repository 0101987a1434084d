# SL1: an import before the start shrinks a loss

State: fixed

Found by the independent tester `store-last`, a model.

- **Symptom:** four lost days were reported as five minutes, and the feed cleared the report.
- **Cause:** the period begins after the newest reading at the start.
- **Fix:** after such a command, only the operator ends the report. Its period ignores the imported readings whose stamp is later than the
  marker's last write. If `marker/` is old too, and only a neighbor shows the loss, the report ends once the whole named period has readings.
- **Tests:** `test_feed_ends_no_loss_that_an_import_has_followed`, `test_reported_period_precedes_an_import_before_the_start` and
  `test_loss_that_only_a_neighbor_shows_needs_the_readings_before_an_import` in tests/cli/test_loss_reports.py. The last two failed without this fix.
