# SK11: the feed clears the report of a lost history that was posted

State: fixed

Found by the independent tester `store-review`, a model.

- **Symptom:** 21,420 readings were absent, and the report ended within 4 s.
- **Cause:** no marker has the period that a lost post covered.
- **Fix:** a post that changes a reading over 15 minutes before the store's newest one writes `marker/commands.mdb`, as an import does. If
  that post is lost, only the operator ends the report, and its remedy says to repeat such posts.
- **Cost:** that also holds if the post lay within the named period, such as a backlog that followed newer readings.
- **First attempt:** it read the newest chunk for each old post, and so refused that post if the chunk was corrupt.
- **Open:** if `marker/` is rolled back too, nothing shows which posts were lost (ST22). A reading that was late by at most 15 minutes is not
  marked, or the report would never end by itself for an ordinary feed.
- **Tests:** `test_feed_ends_no_report_of_a_lost_post_of_old_readings` in tests/end_to_end/test_data_faults.py, which failed without the fix.
  `test_reported_period_includes_a_reading_that_was_slightly_late` in tests/cli/test_loss_reports.py is expected to fail.

Since 0.7.0 only the operator ends a report, and its remedy names every post since the copy: [loss-reports.md](../loss-reports.md). The tests are `test_only_a_dismissal_ends_a_report` and `test_report_asks_for_a_lost_post_of_late_readings`.
