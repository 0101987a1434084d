# IW6: Footers in other forms are ignored

State: fixed

**Found by** the independent tester `ingest-second`, a model. `Notes: All times in UTC`, `(All times in UTC)` and `Time
zone: BST` counted as a bad row.

**Cause.** IN19's fix kept only exact statements of a unique zone.

**Fix.** Any zone in a line that speaks of times or a time zone is a mention.

**Test.** `tests/ingest/test_titles.py::test_statement_below_the_header_needs_its_option`
