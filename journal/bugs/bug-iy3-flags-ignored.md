# IY3: Rows that are flagged invalid are stored

State: fixed

**Found by** the independent tester `ingest-followup`, a model. `gap_filled=1` beside `--quality-column status`, and
`VDSStatus=error`, were ignored.

**Cause.** The fix of IX9 took `gap` for a measurement, and that of IX4 stopped splitting names after an acronym.

**Fix.** Both changes are undone for these names.

**Cost.** `GPSStatus=locked` rejects its row again, unless `ignore_columns` names it (IX4). Storing invalid rows is
worse.

**Tests.** `tests/ingest/test_statement_scope.py` (`test_gap_flag_*`, `test_status_after_an_acronym_applies`).
