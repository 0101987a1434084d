# QA3: With a majority of full disks, a new trainer never moves the origin

State: partly fixed

Found by the independent tester `ledger`, a model. After a handover or a new worker, all replicas served one forecast for as long as the disks were
full (`ledger/full_disks_freeze_origin.py`).

**Cause.** An engine publishes only after its first committed step. Only a site without replicas had a reserve for that.

**Fix.** Each replica reserves space for its log, and releases it when a write fails while an epoch or a new worker has no committed step.

**Cost.** 1 MB and twice the model's size on each disk.

**Test.** tests/replica/test_log_reserve.py.

**Open.** A majority of disks that refuse every write, or whose reserves many elections have used up, still freezes the origin. Serving the last
committed step from the new engine would end that. But after a worker's restart the log's last step is not committed, so the engine would need two
sets of weights. tests/end_to_end/test_full_replicas.py: `test_new_worker_moves_the_origin_without_a_commit` is the expected failure.
