# IY5: A post with space-padded hours is refused

State: fixed

**Found by** the independent tester `ingest-followup`, a model. A day of 100 detectors with times such as `Jun 15 2026
8:00AM` got 400.

**Cause.** The limit on rows without a timestamp allowed one space before the clock time, and the timestamp parser
three.

**Fix.** Both allow three.

**Tests.** `tests/ingest/test_statement_scope.py` (`test_rows_with_a_padded_hour_*`).
