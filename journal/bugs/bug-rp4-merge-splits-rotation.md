# RP4: the rollback merge applies half of a failed token rotation

State: fixed

Found by the independent tester `replicas`, a model. After a failed `rotate-token` and crashes, the site had no write
token. The tester `record` found it too.

Cause: Every election by restarted voters began a new era, so a former trainer took its uncommitted entries for possibly
confirmed ones, and merged its state into the site's. The merge repeated revocations but not grants.

Fix: The merge is gone. Under the voting rule of `bug-rp5-rolled-back-voter.md`, a replaced entry was never committed,
and is dropped. That also covers a failed `site join` or `rotate-certificate --finish`. A merge that 0.5.0 has already
written to the log still applies, or replicas would differ.

Test: `tests/end_to_end/test_replica_recovery.py::test_changes_that_a_crashed_trainer_never_committed_have_no_effect`.
