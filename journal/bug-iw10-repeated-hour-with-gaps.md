# IW10: A file of only the repeated hour is rejected or swapped

State: fixed

**Found by** the independent tester `ingest-second`, a model. This took missing rows beside the clock change.

**Cause.** The fixes of CN2 and CN7 required rows outside the hour, and counted the clock's step back as descending
order.

**Fix.** Passes whose times overlap need no such rows. Only steps into or out of the hour show the order.

**Test.** `tests/ingest/test_daylight_saving.py::test_file_of_only_the_repeated_hour_may_lack_rows`
