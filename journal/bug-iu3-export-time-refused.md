# IU3: Two forms of an export time refuse the file

State: fixed

**Found by** the independent tester `last-ingest`, a model. The footer `Export timestamp: ... UTC` and the title
`Report date: ... 10:00 UTC` need `--time-zone`, unlike in 0.5.0.

**Cause.** Neither is an exact form of an export time (title-statements.md).

**Fix.** Both are forms of an export time. A report date must have a time of day, which is neither midnight nor that of
the first row.

**Failed attempt.** Accepting any `Report date` dropped a real zone (IV3).

**Test.** `tests/ingest/test_titles.py::test_remark_that_resembles_a_statement_needs_no_option`
