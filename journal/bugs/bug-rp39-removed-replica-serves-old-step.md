# RP39: a removed replica serves an earlier step

State: fixed

Found by a developer, a model. Simulated schedule 207911 served step 15 after 16. It was not reproduced with real processes.

Cause: At its removal a replica forgot which leases were revoked, but kept its last one and accepted late grants.

Fix: A removed replica has no read lease.

Test: `tests/replication/test_node.py::test_removed_replica_keeps_no_lease_that_it_could_not_return`.
