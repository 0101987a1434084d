# CF1: Occupancies under 1% are stored 100 times too high beside speeds in m/s

State: fixed

**Found by** the independent tester `settings`, a model. 0.72% at 8.33 m/s was stored as the fraction 0.72.

**Cause.** The inference of the unit compared the speeds with limits in km/h, so urban traffic counted as a queue.

**Fix.** Speeds in m/s, by their label, the option or the region, are converted first. The export uses the same rule to
decide whether it needs the column `occupancy_unit`.

**Tests.** `tests/ingest/test_occupancy_unit.py`, and `test_export_is_imported_exactly` in
`tests/ingest/test_round_trip.py`.
