# RD2: serving replicas each name themselves for recover

State: fixed

Found by the independent tester `replica-followup`, a model. The outdated one of two was accepted, and 6 readings were
missing.

Cause: A replica without a vote sent the end of its log only to voters.

Fix: It sends it to all members.

Test: `tests/replication/test_simulator.py::test_serving_survivors_compare_their_logs`.
