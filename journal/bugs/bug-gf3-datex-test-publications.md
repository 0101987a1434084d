# GF3: DATEX II test publications are stored

State: fixed

**Found by** a model that reviewed the change.

The `informationStatus` of the header was not read, so a test or an exercise replaced real readings. The input is now refused. A publisher may leave
`test` on a real feed, so `--valid-quality test` accepts it, and no new option was needed.

Test: tests/ingest/test_datex_status.py.
