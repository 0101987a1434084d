# QR6: `site force-recovery` has no effect once another replica trains

State: fixed

Found by the independent tester `record`, a model (`record/forced_recovery_at_replica.py`). A restored site got replicas before it served, and all answered 503.

**Cause.** Each replica copied the restored state, and the command changes only its own directory.

**Fix.** The first `replica add` refuses a site whose state is lost or restored until it serves. At a replica, `site force-recovery` says to run it on each voter.

**Cost.** None.

**Test.** tests/cli/test_replicas.py: `test_first_addition_waits_until_a_restored_site_serves`.
