# CN7: A repeated or sorted post is stored in the wrong pass of the autumn hour

State: fixed

**Found by** the independent tester `connectors`, a model. The first pass's hourly file, sent again at 03:05 CET,
overwrote the second pass. A silent detector and a window sorted by local time had 55 wrong readings each.

**Cause.** The first fix of CN3 gave a whole series the pass of its newest row, or of a row near it.

**Fix.** That rule is removed. Without both passes in order, a row is of the second only if it is live itself.

**Cost.** The hourly file of the second pass is rejected again (CN3).

**Tests.** `tests/ingest/test_daylight_saving.py` (`test_first_pass_that_is_sent_again_*`, `test_window_that_is_sorted_*`).
