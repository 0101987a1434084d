# IT3: One request inverts an hourly feed

State: partly fixed

**Found by** the independent tester `ingest-review`, a model.
After a newest-first upload, the first pass's value was stored in the second.

**Cause.** IN24's fix kept one order for the site, for good.

**Fix.** Only the detector's previous request counts, and only if it was oldest first.

**Open.** A one-row feed that sends both 02:00 rows together has them rejected. Nothing shows its order.

**Test.** `tests/ingest/test_daylight_saving.py::test_newest_first_upload_does_not_invert_an_hourly_feed`
