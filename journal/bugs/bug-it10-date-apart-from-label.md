# IT10: An unrelated date applies if it is apart from its label

State: fixed

**Found by** the independent tester `ingest-review`, a model.
Examples are `Calibrated: Sat 2026-01-17`, and a label in the row above.

**Cause.** IN22's fix read only the words directly before the date.

**Fix.** A weekday, a version number or a phrase such as `in the workshop on` may lie between them. A date in a cell of its own also has the
label above it, unless the cell before it says `Date`. Unknown labels, and those after the date, belong to IN22.

**Test.** `tests/ingest/test_titles.py::test_unrelated_date_is_not_that_of_a_daily_table`, which failed without the fix.
