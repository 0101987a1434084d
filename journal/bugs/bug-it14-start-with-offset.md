# IT14: `--start` of a daily table ignores its offset

State: fixed

**Found by** the independent tester `ingest-review`, a model.
`2026-06-14T22:00:00Z` dated a table in Berlin on the 14th.

**Cause.** Only its date was read.

**Fix.** Anything but a date is refused.

**Test.** `tests/ingest/test_titles.py::test_start_with_an_offset_dates_no_daily_table`

It fails on the source before 154aa04.
