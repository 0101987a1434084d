# IN15: Fifteen smaller misreads

State: fixed

**Found by** the independent tester `feeds`, a model. Among them: a second header swapped two detectors, unit columns
and unit rows were missed, a print date dated the readings, and equal lanes were stored as one.

**Cause.** Each rule looked only at the first row or at one spelling, or applied a statement beyond its subject.

**Fix.** A later header reorders the columns or rejects its rows. `ingest/unit_columns.py` reads units in every row. A
unit row is joined with the labels, so it may state a zone. Placeholder dates of a time column yield to the date column.
A range ignores `--time-position`, and `--period-unit` beats a label. Any repeated row of a detector with several lanes
is refused. The status of an unread value column is ignored.

**Cost.** `datetime64` in `.npz` may be UTC or local time, so outside a UTC region it needs `--time-zone`.

**Tests.** `tests/ingest/test_evidence_scope.py` and `tests/ingest/test_end_times.py`.
