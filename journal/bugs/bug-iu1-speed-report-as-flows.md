# IU1: A wide speed report is stored as flows

State: fixed

**Found by** the independent tester `last-ingest`, a model. Its title had `Count` and `Speed units: km/h`.

**Cause.** IV8's fix ignored that statement.

**Fix.** It is undone.

**Test.** `tests/ingest/test_titles.py::test_statement_that_resembles_a_remark_needs_its_option`
