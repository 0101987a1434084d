# IN9: Error codes in DATEX II are stored as traffic

State: fixed

**Found by** the independent tester `feeds`, a model. A lane's rate of 9999 gave 176.65 vehicles a minute.

**Cause.** Lanes were summed and converted before they were compared with the codes.

**Fix.** The XML reader checks each value as it is written, in SUMO output too. A code in a lane's flow rejects the
record, and an invalid speed is left out of the mean. A sum is no longer compared with the codes.

**Tests.** `tests/ingest/test_datex_lanes.py`.
