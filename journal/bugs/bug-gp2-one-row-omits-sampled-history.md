# GP2: one clean row omits a sampled history

State: fixed

- **Symptom:** a detector had a reading every 5 minutes, stored with `source_interval=60`. The first row of a clean feed of minutes fell on that spacing, and all earlier readings left the forecasts and the training.
- **Cause:** the store does not record a stated period, and one row judged all readings before it.
- **Fix:** a replica needs two rows without a period that continue the spacing.
- **Tests:** `test_first_row_of_a_clean_feed_omits_no_reading_with_a_stated_period` in tests/site/test_period_guard.py.
