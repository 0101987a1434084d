# IY1: A title's zone is dropped or wrongly applied

State: fixed

**Found by** the independent tester `ingest-followup`, a model. `Time series export (UTC)` was read as local time, and
`Converted from UTC to local timezone` as UTC.

**Cause.** Any export word beside the word `time` discarded a zone, and any zone before `timezone` applied.

**Fix.** A zone is discarded only if it is attached to an export's single clock time or date. It applies if it starts
within 20 characters after a keyword such as `times`, as in 0.5.0, or directly precedes `time zone`. Any other UTC, GMT
or IANA zone that differs from the region's needs `--time-zone`.

**Cost.** `Print time (UTC+3)` without a time, `Times in this file are given in UTC`, and titles in which UTC means
urban traffic control need the option (IY8).

**Tests.** `tests/ingest/test_statement_scope.py` (`test_title_needs_no_option`,
`test_ambiguous_title_names_the_option`).
