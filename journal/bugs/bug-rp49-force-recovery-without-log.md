# RP49: `site force-recovery` promises that a replica without a log will serve

State: fixed

Found by the independent tester `commands`, a model. It is a part of CM15. The site stayed at 503.

Cause: The command knew nothing of replicas, which elect no trainer without a log.

Fix: It refuses, and names `replica recover`.

Test: `tests/cli/test_replicas.py::test_forced_recovery_of_a_replica_without_a_log_names_the_missing_step`.
