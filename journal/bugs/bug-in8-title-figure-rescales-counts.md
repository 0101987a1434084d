# IN8: A figure in a title rescales every count

State: fixed

**Found by** the independent tester `feeds`, a model. `AADT (veh/day),14200` above the header turned 240 into 2.5.

**Cause.** Any unit in a title applied to the rows, unless a figure preceded it.

**Fix.** `ingest/titles.py` ignores a unit that has an adjacent figure or belongs to a constant such as a capacity. If a
figure may belong to it, or the title has several units, the input needs `--flow-unit`. Speed and occupancy follow the
same rule.

**Tests.** `tests/ingest/test_evidence_scope.py` (`test_title_*`, `test_doubt_*`).
