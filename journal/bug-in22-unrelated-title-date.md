# IN22: An unrelated date in a title dates a daily table

State: open, not reached

**Found by** a model, in a review of the new rules for titles. A daily table without a date of its own, under `Calibrated
2024-01-20`, is stored under that date, as in 0.5.0.

**Cause.** The only date of a title applies unless a word for an export precedes it.

**Fix.** None. Exact forms, as for zones, would refuse `Main Street 2024-03-14`, and no option states a table's date.

**Test.** The expected failure `tests/ingest/test_titles.py::test_unrelated_date_is_not_that_of_a_daily_table`.
