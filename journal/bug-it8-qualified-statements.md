# IT8: More negated and scaled statements are misread

State: open, not reached

**Found by** the independent tester `ingest-review`, a model.
Examples are `Times in UTC,Disabled`, a `No` in the row below, and `Speed (0.1 km/h)`.

**Cause.** IN25's fix knows few forms.

**Fix.** None. Wider patterns passed most of these cases, but were too late for a tester.

**Test.** `tests/ingest/test_titles.py::test_qualified_statement_is_refused`
