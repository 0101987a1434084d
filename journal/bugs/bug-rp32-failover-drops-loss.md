# RP32: `readings_lost` disappears at a failover

State: fixed

Found by the independent tester `failover`, a model. The readings were still missing, and no replica reported it.

Cause: The finding was a local file of the trainer.

Fix: The trainer commits that file, or its deletion, through the log, and snapshots carry it.

Test: `tests/end_to_end/test_outdated_replicas.py::test_lost_store_needs_consent_and_is_reported_by_later_trainers`.
