# QA3: With a majority of full disks, a new trainer never moves the origin

State: fixed

Found by the independent tester `ledger`, a model. After a handover or a new worker, all replicas served one forecast for as long as the disks were
full (`ledger/full_disks_freeze_origin.py`).

**Cause.** An engine publishes only after its first committed step. Only a site without replicas had a reserve for that.

**Fix.** Each replica reserves space for its log, and releases it when a write fails while an epoch or a new worker has no committed step.

A majority of disks that refuse every write, or whose reserves are used up, still froze the origin after a worker's restart. The new engine starts from the log's last step, which is not committed.
After 5 s without a commit, a second engine now loads the step that the site is serving, and forecasts from it without neighbors until the first engine publishes. That step is committed and no lower than any served one, so P1 and P5 hold.
Without replicas, a new worker does the same if its saved step is the one that its server serves.

A trainer of over 6 blocks froze the origin even without a restart: while it waited for a commit, nothing refreshed the blocks that one publication leaves. After those 5 s, it refreshes 6 of them every 0.5 s.

**Cost.** 1 MB and twice the model's size on each disk. During such an outage, the memory of a second model.

**Test.** tests/replica/test_log_reserve.py; tests/end_to_end/test_full_replicas.py: `test_trainer_moves_the_origin_without_a_commit` and `test_new_worker_without_replicas_moves_the_origin_without_a_commit`. All three cases fail without the change.
The former expected failure waited for the mode `joint`, which its region without a feed did not reach, so it failed before its fault. It now waits only for the roles.

**Limit.** Without replicas, the disk may hold a later step whose flush failed. The served step's weights are then gone, and the origin stays until a commit succeeds, for the reason of [SV30](bug-sv30-slow-restarts-and-outages.md).
