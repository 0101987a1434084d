# IX1: A title's unit or zone is silently ignored

State: fixed

**Found by** the independent tester `ingest-changes`, a model. `Flows in veh/h, 15-minute intervals` stored flows 4
times too high, and `Traffic data export - all times in UTC` stored times 2 hours off.

**Cause.** The fixes of IN1 and IN8 discarded a statement near any number, or near a word such as `export` or `Limited`.

**Fix.** A unit describes the rows, describes a figure, or is ambiguous, which refuses the input. Durations, dates and
lane counts are no figures. IY1 and IY2 cover the titles that this fix missed.

**Cost.** `Export time zone: UTC` and `Traffic export (UTC)` need `--time-zone` outside a UTC region.

**Tests.** `tests/ingest/test_ordinary_tables.py` (`test_*_of_a_title_is_applied`, `test_ambiguous_statement_*`).
