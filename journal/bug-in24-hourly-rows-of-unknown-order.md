# IN24: Newest-first hourly rows get the wrong pass of the repeated hour

State: fixed

**Found by** the independent tester `ingest-second`, a model, as a lead. A live post of only the two rows for 02:00, newest
first, stored the first pass's value in the second, with no rejection.

**Cause.** Two equal times show no order. Both rows counted as live in the second pass, and the last one won.

**Fix.** Only the newest of them is live. The order is that of all earlier requests since the site's start
(`ingest/feed_history.py`). If there were none, or both orders, both rows are rejected.

**Cost.** In that last case, an oldest-first feed, or a row followed by its correction, loses the second pass as a counted
rejection. It has the bytes of the newest-first post.

**Tests.** `tests/ingest/test_daylight_saving.py` (`test_two_hourly_rows_*`, `test_hourly_feed_of_two_rows_*`).
