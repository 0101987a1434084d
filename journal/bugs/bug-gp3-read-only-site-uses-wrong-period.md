# GP3: a read-only site uses a feed with the wrong period

State: fixed

- **Symptom:** a site with a read-only directory went on forecasting from halves or totals.
- **Cause:** the span existed only in annotations.toml, which the site could not write.
- **Fix:** the history gets the span in memory. After a restart the site must notice the spacing again, and the earlier rows of a finer feed are back in use.
- **Tests:** `test_other_period_is_unused_if_the_annotations_cannot_be_written` in tests/site/test_period_guard.py.
