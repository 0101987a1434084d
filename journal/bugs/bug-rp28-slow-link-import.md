# RP28: an import over a slow link stops all posts

State: fixed

Found by the independent tester `failover`, a model. A 4 MB import at a follower over 4 Mbit/s sent over 80 MB to each
follower, and no post was confirmed for minutes.

Cause: Proposals and batches were sent again on timers, over a connection that had lost nothing.

Fix: A sender now sends a small probe on the same connection, and repeats only what the probe has overtaken. The longest
time without a confirmed post was 2.2 s.

Cost: replica wire version 3.

Test: `tests/replication/test_simulator.py::test_slow_connection_carries_each_command_once`.
