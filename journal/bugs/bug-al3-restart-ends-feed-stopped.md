# AL3: A restart or failover ends `feed_stopped`

State: fixed

Found by the independent tester `alerts`, a model. The alert resolved until the outage was 15 minutes old.

**Cause.** Only the trainer's worker knew the feed's usual delay, and a new one assumed a limit of 15 minutes.

**Fix.** Every replica learns the limit, and keeps it in `state/feed_stop_delay`.

**Cost.** One small durable write whenever the limit changes.

**Test.** tests/site/test_monitor.py: `test_limit_of_a_stopped_feed_outlasts_a_restart`. Without the fix it fails only for lack of the path.
