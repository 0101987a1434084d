# QA5: A site's only voter never serves after its directory is copied to another disk

State: partly fixed

Found by the independent tester `ledger`, a model. `ledger/moved_sole_voter_never_serves.py` showed it.

**Cause.** Any copy counted as possibly old, and only another voter can clear that.

**Fix.** A copy whose last write the witness confirms counts like a disk after a reboot.

**Cost.** A copy on another machine, or after a reboot, still needs `replica recover`, whose consent is the only evidence that it is the newest.

**Test.** tests/storage/replica_log/test_replica_log.py: `test_copy_that_the_witness_confirms_is_admitted`.

The tester `links` found another trigger: the only voter is replaced by an older copy on the same machine (QS5, `links/only_voter_rolled_back.py`).
The witness then proves that copy old, and a serving-only replica may have more, so the choice of the survivor stays with the operator.
