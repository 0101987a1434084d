# CN3: A feed whose posts span over 30 minutes loses readings in the autumn night

State: fixed

**Found by** the independent tester `connectors`, a model. A poller that posted the last 60 minutes in local times lost
20 readings, and an hourly file 62.

**Cause.** A row was live only if all of its detector's ambiguous rows were, and each pass needed a third of the rows.

**Fix.** A series takes its pass from the arrival of its newest row, or from the adjacent rows outside the hour. Passes
that adjoin may have any lengths. 120 random feeds with such windows lose no reading (1,136 before).

**Cost.** Such a post that is an hour late is taken for a live one, like a shorter post (CN2).

**Test.** `tests/ingest/test_daylight_saving.py::test_feed_with_a_sliding_window_loses_no_reading`
