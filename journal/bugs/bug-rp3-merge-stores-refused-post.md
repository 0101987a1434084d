# RP3: the rollback merge stores a refused post over a confirmed one

State: fixed

Found by the independent tester `replicas`, a model. A post that got 503 replaced a later, confirmed one on all
replicas. The tester `record` found it too.

Cause: Every election by restarted voters began a new era, so a former trainer took its uncommitted entries for possibly
confirmed ones, and merged its state into the site's.

Fix: The merge is gone. Under the voting rule of `bug-rp5-rolled-back-voter.md`, a replaced entry was never committed,
and is dropped.

Test: `tests/end_to_end/test_replica_recovery.py::test_changes_that_a_crashed_trainer_never_committed_have_no_effect`.
