# RP1: the rollback merge reverts a confirmed undo

State: fixed

Found by the independent tester `replicas`, a model. After ordinary crashes, a value that `site undo` had removed came
back on all replicas when the former trainer returned.

Cause: Every election by restarted voters began a new era, so a former trainer took its uncommitted entries for possibly
confirmed ones, and merged its state into the site's.

Fix: The merge is gone. Under the voting rule of `bug-rp5-rolled-back-voter.md`, a replaced entry was never committed,
and is dropped.

Test: `tests/end_to_end/test_replica_recovery.py::test_changes_that_a_crashed_trainer_never_committed_have_no_effect`.
