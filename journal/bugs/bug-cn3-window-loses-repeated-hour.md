# CN3: A feed whose posts span over 30 minutes loses readings in the autumn night

State: a documented refusal since 0.7.0 (journal/repeated-hour.md). The tests are in `tests/ingest/test_daylight_saving.py`.

**Found by** the independent tester `connectors`, a model. A poller that posted the last 60 minutes in local times lost
20 readings, and an hourly file 62.

**Cause.** A row was live only if all of its detector's ambiguous rows were, and each pass needed a third of the rows.

**Fix.** Passes that adjoin may have any lengths, and live rows that adjoin the rows after the hour are of the second.

**Failed attempt.** Giving a series the pass of its newest row stored wrong values (CN7), and was undone.

**Open.** A post that spans over 30 minutes, all within the second pass, is rejected. No fix is possible from the input:
it equals a repetition of the first pass. Comparing it with the stored values would not help, since it also equals a
correction of that pass.

**Tests.** `tests/ingest/test_daylight_saving.py` (`test_feed_with_a_sliding_window_loses_no_reading`, and the expected
failure `test_hourly_file_of_the_second_pass_is_accepted`).
