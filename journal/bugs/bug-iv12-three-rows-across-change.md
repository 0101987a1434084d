# IV12: Three late rows across the clock change are rejected

State: fixed

**Found by** the independent tester `ingest-third`, a model. The input was 02:45, 02:00 and 02:15, as in 0.5.0.

**Cause.** One step up and one down show no order.

**Fix.** If the steps cancel, the order is the only one in which the rows are consecutive periods.

**Test.** `tests/ingest/test_daylight_saving.py::test_three_late_rows_across_the_change_are_accepted`
