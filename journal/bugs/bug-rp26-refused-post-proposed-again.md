# RP26: a post that got 503 overwrites a later correction

State: fixed

Found by the independent tester `failover`, a model. A follower's connection was reset and its worker killed. The
refused post overwrote the correction in 9 of 10 tries.

Cause: The server kept the request of a dead worker, and proposed each request again on its own timer.

Fix: A replica's proposals are numbered, and a leader appends them only in order. The end of a worker cancels its
requests. The simulator checks the order in every schedule.

Test: `tests/replication/test_simulator.py::test_schedules_keep_the_promises` and
`test_lost_proposal_does_not_follow_a_later_one`.
