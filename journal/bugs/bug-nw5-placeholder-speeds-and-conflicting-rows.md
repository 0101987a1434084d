# NW5: A speed without vehicles is stored, and one direction replaces the other

State: fixed

**Found by** a model, with payloads in the shapes of two publishers. One sends the speed limit when it has counted no vehicle.
The other has a row per direction under one station id; with one station, the second row replaced the first.

## Speeds

The parser removes a speed whose row has a flow of 0, and counts it in `ignored_values`. A store can still hold such a pair: it
may be from 0.6.0, or the flow may have been corrected to 0, and a missing value never erases a stored one.
The history ignores every speed at a flow of 0, so only the export needs a decision.

| Option for those pairs | Result |
|---|---|
| Export them as before | The import drops the speed, so an export no longer reads back exactly. |
| Omit the speed in the export | Built first. Three compatibility tests failed: an old store no longer exported all of its values. |
| Erase the speed with the correction | Not built. The store would need a value that means "erased" in every layer, undo and restore, and old stores would still have the pairs. |
| Write the flow as `0e0` | Chosen. It is the same number to other programs, and an input with that spelling keeps its speeds, as `9999e0` keeps a count that equals an error code. |

## Conflicts

0.6.0 refused an input with many conflicts, and otherwise kept the last row. Now rows of one detector and time that differ in any
quantity are all rejected as `conflict`. The input is refused whole if nothing else remains, and still if conflicts are common,
because the lanes that happen to have equal values would be stored as one.

One case keeps the last row: a table with the API's names and no unread column, other than a constant one such as `lane`. A
gateway that buffers during an outage sends a reading and its correction in one such request. Rejecting both would lose a
reading that 0.6.0 stored correctly. The cost is that two directions under those names, with nothing to tell them apart, count as a correction
while conflicts are rare. `conflicts._allows_corrections` is the whole exception.

**Test.** `tests/ingest/test_conflicts.py`, and `tests/ingest/test_round_trip.py::test_export_is_imported_exactly`.
