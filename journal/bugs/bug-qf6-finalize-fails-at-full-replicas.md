# QF6: `site finalize` is refused when the disks of all replicas are full

State: open

Found by the independent tester `stores`, a model. A revising feed filled the disks of three replicas, and the command that should free space was refused with ENOSPC in `state/replication`.

**Cause.** The command needs entries in the log, which gets its reserve only for an engine's first step. The reserve of the reading store does not help the log, and a store under 4 MB, as in the test, has none.

**Fix.** None yet. Free other space on the disks of a majority, and then run the command.

**Test.** tests/end_to_end/test_full_replica_finalization.py, an expected failure, and journal/experiments/finds/stores/finalize_fails_at_full_replicas.py.
