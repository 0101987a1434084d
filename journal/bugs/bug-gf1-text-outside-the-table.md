# GF1: A unit or zone outside the table is ignored

State: fixed

**Found by** a model that reviewed the change.

`{"units": {"flow": "veh/h"}, "readings": [...]}` stored rates as counts, and so did a cover worksheet that said "Flows in veh/h".
`--sheet Speeds` stored a wide table's speeds as flows. Such text is now a note, so it refuses the input and sets no value.

| Option | Result |
|---|---|
| Every row of another worksheet is a note | Built first. A wide table beside a worksheet with only "Lanes, 2" was refused, and 3 round-trip seeds failed. |
| Outer JSON keys become constant columns | Not built: `count` or `page` would refuse every file. |
| Only text like a zone, a unit or another quantity is a note | Chosen. Text in unknown words is still ignored, as in a long table's title. |

Test: tests/ingest/test_outer_notes.py.
