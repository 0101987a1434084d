# IT3: One request inverts an hourly feed

State: a documented refusal since 0.7.0 (journal/repeated-hour.md). The tests are in `tests/ingest/test_daylight_saving.py`.

**Found by** the independent tester `ingest-review`, a model.
After a newest-first upload, the first pass's value was stored in the second.

**Cause.** IN24's fix kept one order for the site, for good.

**Fix.** Only the detector's previous request counts, and only if it was oldest first. A feed is newest first after two such requests in
sequence that were live, which a manual upload is not. Of 48 random newest-first feeds, 31 are now stored whole (17 before, 7 in 0.5.0), and none has a wrong value (26 in 0.5.0).

**Open.** A one-row feed that sends both 02:00 rows together has them rejected. Nothing shows its order.

**Tests.** `tests/ingest/test_daylight_saving.py` (`test_*newest_first_upload*`, and `test_hourly_feed_of_two_rows_loses_no_reading`, which failed without the fix).
