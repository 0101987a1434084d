# IN4: Parts are stored as whole intervals in the repeated hour

State: fixed

**Found by** the independent tester `feeds`, a model. A live feed of 30 s rows stored 10 for 20 in both passes. The row
`23:45,00:00` was rejected on days with a clock change.

**Cause.** The parser asked whether there were several times before it had resolved the repeated hour, and took the
interval as each row's period when it compared rows with the clock. Midnight was 86,400 s after the start of any day.

**Fix.** Clock changes are resolved first. A row's period is at most the grid of its detector's timestamps. An end of
00:00 is read as 24:00 of its date.

**Tests.** `tests/ingest/test_end_times.py` (`test_live_parts_*`, `test_end_at_midnight_*`).
