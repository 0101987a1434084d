# IU3: Two forms of an export time refuse the file

State: documented refusal (docs/readings.md, "Notes")

**Found by** the independent tester `last-ingest`, a model. The footer `Export timestamp: ... UTC` and the title
`Report date: ... 10:00 UTC` need `--time-zone`, unlike in 0.5.0.

**Cause.** Neither is an exact form of an export time (title-statements.md).

**Fix.** `Export timestamp` is a form of an export time.

**Failed attempts.** Accepting any `Report date` dropped a real zone (IV3). So did accepting those with another time than
the first row (IT9). It needs `--time-zone`, and is an expected failure of the test.

**Test.** `tests/ingest/test_titles.py::test_remark_that_resembles_a_statement_needs_no_option`
