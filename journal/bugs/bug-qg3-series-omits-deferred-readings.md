# QG3: A series has a replaced value after a scattered post

State: fixed

Found by the independent tester `queue`, a model, in [the history's queue](../history-queue.md) before its release. 159 of 160 answers had it.

**Cause.** The query waited only for the queue, not for deferred readings.

**Fix.** It screens its block's deferred readings. `/v1/actuals` still has the earlier values until the block's turn, as the manual says, since it would have to screen all blocks.

**Test.** tests/worker/test_scattered_posts.py: `test_series_query_screens_the_deferred_readings_of_its_block`. The script is `queue/series_omits_deferred_readings.py`.
