# QG8: A deletion during a pause of the queue ends the worker

State: fixed

Found by the independent tester `queue`, a model, in the fix of QG7 before its release. `queue/correction_leaves_last_day.py` showed it with a new reading that moves a queued correction out of the last day.

**Cause.** The queue tested for pending rows before it paused for the main thread, and listed them again afterward. A block that had become outdated then had none, which raised `IndexError`.

**Fix.** It lists them once, after the pause.

**Test.** tests/worker/test_history_queue.py: `test_block_that_becomes_outdated_while_the_queue_pauses_is_skipped`.
