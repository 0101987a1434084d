# QA3: With a majority of full disks, a new trainer never moves the origin, and voters cannot restart (also QA4)

State: fixed

Found by the independent tester `ledger`, a model. After a handover or a new worker, all replicas served one forecast for as long as the disks were
full (`ledger/full_disks_freeze_origin.py`). Voters that restarted on full disks served nothing (`ledger/restart_on_full_disk.py`).

**Cause.** An engine publishes only after its first committed step, and an election needs writes too. Only a site without replicas had a reserve for
that.

**Fix.** Each replica reserves space for its log, and releases it when a write fails while an epoch or a new worker has no committed step.

**Cost.** 1 MB and twice the model's size on each disk. Many elections on full disks can use the reserve up.

**Test.** tests/replica/test_log_reserve.py.

**Rejected.** Serving the last committed step from the new engine: after a worker's restart the log's last step is not committed, so the engine would
need two sets of weights.
