# IT13: The zeros of a locked SIM card are stored

State: fixed

**Found by** the independent tester `ingest-review`, a model.
`SIMStatus=locked` counted as healthy.

**Cause.** IX4's longer list applied every healthy word to all equipment.

**Fix.** It was undone.

**Test.** `tests/ingest/test_statement_scope.py::test_locked_sim_rejects_its_row`

It fails on the source before 154aa04.
