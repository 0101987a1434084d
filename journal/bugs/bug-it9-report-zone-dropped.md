# IT9: A report's zone is dropped

State: fixed

**Found by** the independent tester `ingest-review`, a model.
`Report date: 15.06.2026 08:00 UTC` above rows from `2026-06-15 08:00` was ignored.

**Cause.** IU3's fix compared the digits in their order.

**Fix.** The form `Report date` was undone.

**Test.** `tests/ingest/test_titles.py::test_mention_needs_its_option`
