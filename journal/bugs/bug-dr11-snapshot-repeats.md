# DR11: A snapshot repeats without end

State: fixed

Found by the independent tester `quorum`, a model. A corrupt replica discarded each snapshot whose transfer outlasted 1,200 entries
(`quorum/corrupt_store_never_repaired.py`). An election, a long transfer or a tight disk at the sender had the same effect.

**Cause.** Each attempt copied and sent the whole store, and was useless once any log had moved past its base.

**Fix.** A receiver keeps its partial copy, and gets only the key ranges that differ, from whichever replica is the trainer. The sender streams them
from one transaction. The receiver's log stays long enough for the snapshot. See [incremental-snapshots.md](../incremental-snapshots.md).

**Cost.** One child process at each end of a transfer.

**Test.** tests/replica/test_record_transfer.py, and tests/replication/test_simulator.py:
`test_corrupt_replica_installs_a_snapshot_that_its_log_would_outrun`.
