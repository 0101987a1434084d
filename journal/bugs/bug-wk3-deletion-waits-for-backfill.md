# WK3: A deletion waits for the end of a backfill

State: fixed

Found by the independent tester `blocks`, a model. With one past correction a second, a deletion and a removed closure had no effect for 75 s.

**Cause.** The one maintenance thread screened pending readings until none were left, before it looked for removed ones.

**Fix.** The kinds of work in [the history's queue](../history-queue.md) take turns, and annotations and monitors have their own threads. The script's delay is 0.3 s.

**Cost.** Three more idle threads in each worker.

**Test.** tests/worker/test_history_queue.py: `test_deletion_takes_effect_during_an_endless_backfill`. The script is `blocks/deletion_waits_for_backfill.py`.
