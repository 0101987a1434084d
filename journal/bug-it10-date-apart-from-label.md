# IT10: An unrelated date applies if it is apart from its label

State: open, not reached

**Found by** the independent tester `ingest-review`, a model.
Examples are `Calibrated: Sat 2026-01-17`, and a label in the row above.

**Cause.** IN22's fix reads only the words directly before the date.

**Fix.** None. `--start` overrides the date.

**Test.** `tests/ingest/test_titles.py::test_unrelated_date_is_not_that_of_a_daily_table`
