# QG4: A live post moves `latest_reading` past a queued backlog

State: fixed

Found by the independent tester `queue`, a model, in [the history's queue](../history-queue.md) before its release. 1,049 of 3,000 forecasts were then up to 30% off.

**Cause.** A block counted as complete once its newest reading had passed the backlog.

**Fix.** It counts once the backlog's chunks are screened. A post that overtakes an unread write of another process also holds it until that is read. A start does not hold `latest_reading` for what it queues, since one silent block would then take it back by days.

**Test.** tests/worker/test_history_queue.py: `test_live_post_does_not_move_the_complete_timestamp_past_a_queued_backlog`. The script is `queue/latest_reading_passes_backlog.py`.
