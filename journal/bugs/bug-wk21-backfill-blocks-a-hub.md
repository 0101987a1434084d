# WK21: A backfill by posts blocks a hub's changes, training and live readings

State: fixed

Found by the independent tester `scale`, a model. At 36,000 detectors, a new detector was not served after 46 s, and the site made 74 updates in 132 steps.

**Cause.** Each post screened its blocks from the start of the day, under the lock that a new loader needed, and before the monitors.

**Fix.** [The history's queue](../history-queue.md) screens each block once for many posts, and pauses. `history_behind` reports it. The design note has the measurements.

**Cost.** A backfill reaches the forecasts later than its reply.

**Test.** tests/worker/test_runtime.py: `test_bulk_work_pauses_until_a_new_interval_is_served` and `test_new_detector_does_not_wait_for_the_comparison_of_an_import`. The script is `scale/backfill_blocks_detector_change.py`.
