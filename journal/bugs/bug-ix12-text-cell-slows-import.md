# IX12: A few text cells in the time column slow an import

State: fixed

**Found by** the independent tester `ingest-changes`, a model. Two million rows with 200 `NULL` times took 9.0 CPU
seconds, against 1.1 in release 0.5.0.

**Cause.** Any such cell might belong to a later header, so its whole block was split row by row.

**Fix.** Only those rows are tested. A block is split row by row if one of them is a header, is empty or ends the block,
or if they are over 5% of it.

**Test.** `test_text_in_the_time_column_needs_no_row_by_row_split` in `tests/ingest/test_evidence_scope.py`.
