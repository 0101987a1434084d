# IR10: a padded title line is taken for the label of a date

State: fixed

- **Found by** the independent tester `ingest-check`, a model.
- **Symptom.** A daily table under `Traffic Data Service,,` and a date was refused.
- **Cause.** A date in the first cell had the label above it if that row had several cells, also empty ones.
- **Fix.** That rule is undone, so a label above a date in the first cell needs a colon (IN22).
- **Test.** `test_date_of_a_title_is_that_of_a_daily_table`, which failed without the fix.
