# WK21: A backfill by posts blocks a hub's changes, training and live readings

State: partly fixed

Found by the independent tester `scale`, a model. At 36,000 detectors, a new detector was not served after 46 s, and the site made 74 updates in 132 steps.

**Cause.** Each post screened its blocks from the start of the day, under the lock that a new loader needed, and before the monitors.

**Fix.** [The history's queue](../history-queue.md) screens each block once for many posts, and pauses. `history_behind` reports it. The design note has the measurements.

The queue then took the compared blocks first in, first out, so a reading that was over 15 minutes late waited up to a minute for the backfill of the blocks before its own.
Now every second piece takes the block with the newest pending reading. The other pieces keep their order, so late readings cannot starve a backfill.
The tests are `test_late_reading_does_not_wait_for_a_backfill_of_the_other_blocks` and `test_late_readings_do_not_starve_a_backfill` in tests/worker/test_history_queue.py. This part was not timed at a hub.

Such a reading also waited until all chunks of the backfill had been compared with the blocks. Between two pieces of that comparison, the queue now compares the changed chunks within 2 hours of each block's newest reading, and makes those blocks ready at once.
`test_late_reading_does_not_wait_for_the_comparison_of_a_backfill` shows it.

**Still open.** A late reading still waits for one turn of each other lane. A whole interval of 36,000 detectors took about 4 s to reach the forecasts during a backfill, and 3 s without one, against a limit of 2 s. That depends on the processor, so it has no test.

**Cost.** A backfill reaches the forecasts later than its reply.

**Test.** tests/worker/test_runtime.py: `test_bulk_work_pauses_until_a_new_interval_is_served` and `test_new_detector_does_not_wait_for_the_comparison_of_an_import`. The script is `scale/backfill_blocks_detector_change.py`.
