# QG2: Blocks stay empty when the window moves back

State: fixed

Found by the independent tester `queue`, a model, in [the history's queue](../history-queue.md) before its release. After a misdated newest reading was deleted, 300 of 450 detectors stayed `null`.

**Cause.** Their readings had expired with the moved window, and the follower queued only changed chunks.

**Fix.** It remembers the latest start of the window, and queues the chunks up to it when the window moves back.

**Test.** tests/worker/test_history_queue.py: `test_other_blocks_get_their_readings_back_when_a_misdated_one_is_deleted`. The script is `queue/window_moves_back.py`.
