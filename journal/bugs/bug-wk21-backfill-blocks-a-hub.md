# WK21: A backfill by posts blocks a hub's changes, training and live readings

State: partly fixed

Found by the independent tester `scale`, a model. At 36,000 detectors, a new detector was not served after 46 s, and the site made 74 updates in 132 steps.

**Cause.** Each post screened its blocks from the start of the day, under the lock that a new loader needed, and before the monitors.

**Fix.** [The history's queue](../history-queue.md) screens each block once for many posts, and pauses. `history_behind` reports it. The design note has the measurements.

The queue then took the compared blocks first in, first out, so a reading that was over 15 minutes late waited up to a minute for the backfill of the blocks before its own.
Now every second piece takes the block with the newest pending reading. The other pieces keep their order, so late readings cannot starve a backfill.
The tests are `test_late_reading_does_not_wait_for_a_backfill_of_the_other_blocks` and `test_late_readings_do_not_starve_a_backfill` in tests/worker/test_history_queue.py. This part was not timed at a hub.

Such a reading also waited until all chunks of the backfill had been compared with the blocks. The first attempt compared the late chunks between two pieces of that comparison.
It passed its test and gained little: at a hub, one piece takes 2 to 4 s, mostly in pauses for posts and steps, and one screening 0.5 to 1.2 s.
Now a change of up to 4 blocks, within 2 hours of their newest reading, is compared and screened between any two blocks of other work, for at most half of the time. It omits the chunks that this work has already read, whose older values would replace it.

These runs had 20,000 detectors with 2 days of flows and one neighbor, on 3 cores of a busy machine, without forecast load. Three connections posted the backfill. One detector at a time got 12 readings that were 20 to 31 minutes late.

| Backfill | Version | Late reading to its forecast, s: median; longest | A whole interval, s | New detector, s | Updates | Backfill, posts/s |
|---|---|---|---|---|---|---|
| None | Any | 0.3; 0.5 | 0.6 to 1.9 | | | |
| 15 to 3 hours ago, 2,000 readings per post | Before | 7.3; 10.0 | 2.6 | 5.3 | 151 of 151 | 18.5 |
| The same, two runs | First attempt | 7.3; 13.0 | 1.4, 1.5 | 4.9, 4.7 | 307 of 308 | 21.3, 17.7 |
| 25 to 3 hours ago | Before | 5.0; 28.1 | 4.3, 1.4 | 5.9 | 284 of 284 | 14.6 |
| The same | Now | 1.0; 3.5 | 3.3, 2.9 | 8.3 | 289 of 289 | 11.6 |
| The same | Now, without a pause for a new interval | 1.3; 2.3 | 4.4, 3.1 | 11.2 | 293 of 294 | 11.6 |
| 100 to 40 minutes ago, 100 readings per post | Before | 8.3; 10.8 | 1.5, 1.7 | 4.8 | 282 of 282 | 51.2 |
| The same | Now, without that pause | 0.9; 2.4 | 2.8, 1.3 | 4.5 | 281 of 282 | 59.5 |

**Still open.** Late readings of 5 or more blocks, or in a chunk that the backfill also changes, wait as before. That case of `test_late_reading_does_not_wait_for_the_comparison_of_a_backfill` is expected to fail.
A whole interval takes over 2 s during a backfill, as in the table, and about 3 s at 36,000 detectors without one. That depends on the processor, so it has no test.

**Cost.** A backfill reaches the forecasts later than its reply.

**Test.** tests/worker/test_runtime.py: `test_bulk_work_pauses_until_a_new_interval_is_served` and `test_new_detector_does_not_wait_for_the_comparison_of_an_import`. The script is `scale/backfill_blocks_detector_change.py`.
