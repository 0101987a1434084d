# IT11: Ordinary titles are refused

State: fixed

**Found by** the independent tester `ingest-review`, a model.
Examples were `Ringsted 15.06.2026`, `OCC Traffic Data` and `Vermont/U Street`.

**Cause.** The patterns of IN22 and IN23 were too broad.

**Fix.** They list whole words.

**Test.** `tests/ingest/test_titles.py::test_date_of_a_title_is_that_of_a_daily_table`
