# IW4: A long change of period is rejected

State: fixed

**Found by** the independent tester `ingest-second`, a model. 28 days of finer rows between whole intervals were
`wrong_interval`.

**Cause.** IX7's fix compared the mean of the whole cluster with the night intervals beside it.

**Fix.** Only its edges are compared. Also summing any sixteen intervals caused IV5, and was undone.

**Test.** `tests/ingest/test_periods.py::test_finer_rows_during_the_busy_hours_are_summed`
