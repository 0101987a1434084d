# IT12: All rows after a change of period are rejected

State: fixed

**Found by** the independent tester `ingest-review`, a model.
Low flows just before the change rejected six days of rows.

**Cause.** In IX7's fix, the edges decided at any length.

**Fix.** From 96 intervals on, the rows are parts. Fewer with level flows equal extra rows, and are rejected.

**Test.** `tests/ingest/test_periods.py::test_days_of_finer_rows_are_summed_whatever_the_flows_before_them`
