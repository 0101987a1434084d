# AL9: followers report a healthy site while the trainer has no worker

State: fixed

Found by the independent tester `alerts`, a model. A sole voter had lost its reading store. Its serving replica had no problem, and `site doctor` exited with 0.

Cause: The trainer's view of the replicas reached followers only in its worker's publications.

Fix: Each heartbeat carries the trainer's own fault, in a trailing field with a default.

Test: `tests/end_to_end/test_replica_recovery.py::test_follower_reports_a_trainer_without_a_worker`, which failed without the fix.
