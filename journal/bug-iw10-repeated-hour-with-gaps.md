# IW10: A file of only the repeated hour is rejected or swapped

State: fixed

**Found by** the independent tester `ingest-second`, a model. This took missing rows beside the clock change.

**Cause.** The fixes of CN2 and CN7 required rows outside the hour, and counted the clock's step back as descending
order.

**Fix.** Only steps into or out of the hour show the order, so the rows are no longer swapped.

The rows are both passes if they reach from the start of the first to the end of the second, lack at most half an hour at
the change, and have other values in the second. A second run that repeats three or more distinct values is a repetition,
also where it adjoins the first. Shorter inputs equal one pass and its corrections, and are rejected.

**Failed attempt.** Accepting any passes whose times overlap let a repeated row overwrite the second pass (IV1).

**Tests.** `tests/ingest/test_daylight_saving.py` (`test_clock_change_shows_no_descending_order`,
`test_file_of_only_the_repeated_hour_may_lack_rows`, `test_repeated_*`).
