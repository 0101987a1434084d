# IU3: Two forms of an export time refuse the file

State: open, attempt failed

**Found by** the independent tester `last-ingest`, a model. The footer `Export timestamp: ... UTC` and the title
`Report date: ... 10:00 UTC` need `--time-zone`, unlike in 0.5.0.

**Cause.** Neither is an exact form of an export time (title-statements.md).

**Fix.** None. Accepting `Report date` dropped a real zone (IV3), and was undone.

**Test.** The expected failure `tests/ingest/test_titles.py::test_remark_that_resembles_a_statement_needs_no_option`.
