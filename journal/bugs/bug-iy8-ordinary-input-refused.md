# IY8: Ordinary columns and titles are refused

State: documented refusal (docs/readings.md, "Notes")

**Found by** the independent tester `ingest-followup`, a model. Upper-case districts in a column `zone`, JavaScript's
`timezoneOffset`, `id` beside `truck_pct`, and some titles were refused. Release 0.5.0 read them correctly.

**Cause.** The fixes of IX2, IX3 and IX4 covered only some spellings.

**Fix.** Districts are recognized in any case, an offset in minutes may have either sign if it equals the region's, and
a measurement's name may end in a unit.

With the exact forms of title-statements.md, `Traffic counts (West)`, `Flows in veh/h, 2026`, `Speeds in mph, 30 mph
limit` and a later `Mean speed (km/h) 51.2 SD 4.1` are read. So are the zone cells `+530` and `-400`.

A figure's number may be in the cell below it. The zone of a query's range applies if the first row has the range's
start. `Converted from UTC to local time` means local time.

**Failed attempt.** Applying a statement after a road, a site or a name such as `Capacity study:` gave one detector's unit
to all (IT1), and was undone. `Main Street flows in veh/h` needs `--flow-unit`.

**Open.** A zone or unit in any other form needs the option that the error names, if it would change a reading. `Export
from SCOOT UTC` has no fix: UTC may be the zone or Urban Traffic Control. Nor has `Highway Capacity Survey (veh/h)`, whose
unit may be that of the capacity. Four attempts to interpret free text stored wrong values.

**Tests.** `tests/ingest/test_statement_scope.py`, which has the expected failures, `tests/ingest/test_titles.py`, and
`test_numbered_detectors_*` in `tests/ingest/test_ordinary_tables.py`.
