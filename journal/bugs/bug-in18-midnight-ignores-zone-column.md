# IN18: An end time of 00:00 is rejected on another zone's day of a clock change

State: fixed

**Found by** the round-trip test, in 4 of 6,000 new seeds. Hourly rows with the zone cell `Europe/London` ended at 00:00
and 02:00 on the day of the spring change, and a region in Berlin rejected the first.

**Cause.** The gap that shows which date `00:00` ends was measured in the region's zone.

**Fix.** It is measured in the zone of the column.

**Test.** `tests/ingest/test_end_times.py::test_midnight_is_placed_in_the_zone_of_a_column`
