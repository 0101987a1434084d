# IN19: A zone or unit below the header is ignored or misapplied

State: fixed

**Found by** a model, in a review of the new rules for titles. The footer `All times in UTC`, or `Flows in veh/h` under
the header, counted as one rejected row, and the other rows were stored in local time or as counts, as in 0.5.0.
`Exported 10:00 UTC` directly under the header was applied to the rows.

**Cause.** Only lines above a header were read as titles, and any zone under the time label counted as a second label.

**Fix.** A statement that no header follows is a mention (title-statements.md), so it refuses the input if it would
change a reading. Other text in such lines is still only a bad row. An export's time is no second label.

**Cost.** A table with a zone in its footer is read twice.

**Tests.** `tests/ingest/test_titles.py` (`test_*_below_the_header_*`).
