# QG7: A replay never saves its screening file after a misdated reading is deleted

State: fixed

Found by the independent tester `queue`, a model, in the fix of WK13 before its release. Four replayed days caused no save.

**Cause.** The block waited to reach the misdated time again, and each new reading renewed the pause of the saves.

**Fix.** Only queued readings beyond the block's newest start that pause, which lasts at most 30 minutes.

**Test.** tests/worker/test_history_queue.py: `test_other_blocks_get_their_readings_back_when_a_misdated_one_is_deleted`. The script is `queue/replay_stops_saving_screening.py`.
