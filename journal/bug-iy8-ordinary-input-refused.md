# IY8: Ordinary columns and titles are refused

State: partly fixed

**Found by** the independent tester `ingest-followup`, a model. Upper-case districts in a column `zone`, JavaScript's
`timezoneOffset`, `id` beside `truck_pct`, and some titles were refused. Release 0.5.0 read them correctly.

**Cause.** The fixes of IX2, IX3 and IX4 covered only some spellings.

**Fix.** Districts are recognized in any case, an offset in minutes may have either sign if it equals the region's, and
a measurement's name may end in a unit.

**Open.** `Traffic counts (West)`, `Export from SCOOT UTC`, `Flows in veh/h, 2026` and `Speeds in mph, 30 mph limit`
need the option that the error names. A later title such as `Mean speed (km/h) 51.2 SD 4.1` rejects its table. Earlier
exceptions for such titles stored wrong values (IY1, IY2), so none was added.

**Tests.** `tests/ingest/test_statement_scope.py` (`test_additional_column_changes_no_flow` and the expected failures),
and `test_numbered_detectors_*` in `tests/ingest/test_ordinary_tables.py`.
