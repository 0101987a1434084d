# IU2: The footer `Times adjusted for DST: No` is ignored

State: fixed

**Found by** the independent tester `last-ingest`, a model. Summer rows were an hour early.

**Cause.** IV9's fix ignored the start of that line.

**Fix.** It is undone.

**Test.** `tests/ingest/test_titles.py::test_statement_that_resembles_a_remark_needs_its_option`
