# RC10: `replica remove` gives wrong advice while an election waits

State: fixed

Found by the independent tester `replica-changes`, a model. It called running voters failed. The docs lacked two cases
in which an election needs all voters.

Cause: Without a trainer, a replica's status has no roles.

Fix: The command says that there is no trainer, and the docs name both cases.

Test: `tests/end_to_end/test_replica_recovery.py::test_site_waits_for_the_last_holder_of_rolled_back_changes`.
