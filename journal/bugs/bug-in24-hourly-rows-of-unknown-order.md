# IN24: Newest-first hourly rows get the wrong pass of the repeated hour

State: fixed

**Found by** the independent tester `ingest-second`, a model, as a lead. A live post of only the two rows for 02:00, newest
first, stored the first pass's value in the second, with no rejection.

**Cause.** Two equal times show no order. Both rows counted as live in the second pass, and the last one won.

**Fix.** The last row is the second pass only if the detector's previous request was oldest first
(`ingest/feed_history.py`). Otherwise both rows are rejected.

**Cost.** An oldest-first feed whose previous request had one row, or a row followed by its correction, loses the second
pass as a counted rejection, unlike in 0.5.0. It has the bytes of the newest-first feed (IT3).

**Tests.** `tests/ingest/test_daylight_saving.py` (`test_two_hourly_rows_*`, `test_hourly_feed_of_two_rows_*`).
