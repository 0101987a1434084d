# IW10: A file of only the repeated hour is rejected or swapped

State: a documented refusal since 0.7.0 (journal/repeated-hour.md). The tests are in `tests/ingest/test_daylight_saving.py`.

**Found by** the independent tester `ingest-second`, a model. This took missing rows beside the clock change.

**Cause.** The fixes of CN2 and CN7 required rows outside the hour, and counted the clock's step back as descending
order.

**Fix.** Only steps into or out of the hour show the order, so the rows are no longer swapped.

**Failed attempt.** Accepting passes whose times overlap let a repeated row overwrite the second pass (IV1), and was
undone. Such a detector's rows are rejected.

Accepting rows that span both passes with other values made a revised batch the second pass (IT6), and was undone too.

**Tests.** `tests/ingest/test_daylight_saving.py` (`test_clock_change_shows_no_descending_order`, and the expected failure
`test_file_of_only_the_repeated_hour_may_lack_rows`).
