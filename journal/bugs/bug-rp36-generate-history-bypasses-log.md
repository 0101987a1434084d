# RP36: `region generate-history` makes replicas differ

State: fixed

Found by the independent tester `failover`, a model. On a region that had run, it changed only the first replica.

Cause: It wrote to the store directly.

Fix: It refuses once the replicas have started.

Test: `tests/cli/test_region.py::test_history_is_not_generated_at_a_replica_that_has_started`.
