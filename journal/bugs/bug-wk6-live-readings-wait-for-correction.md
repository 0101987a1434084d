# WK6: Live readings wait for a correction in their post

State: fixed

Found by the independent tester `blocks`, a model. They took 23 s, while `latest_reading` already named them.

**Cause.** A block's whole part became pending if any row was old. `latest_reading` was the maximum over the blocks, except within a post of recent readings.

**Fix.** The follower divides each part by time. If it queues rows beyond the site's newest reading, `complete_timestamp` follows the last block that awaits them. The script's delay is 0.5 s.

**Cost.** None.

**Test.** tests/worker/test_history_queue.py: `test_live_readings_do_not_wait_for_a_correction_in_their_post` and `test_complete_timestamp_waits_until_every_block_has_a_backlog`. The script is `blocks/live_readings_wait_for_correction.py`.
