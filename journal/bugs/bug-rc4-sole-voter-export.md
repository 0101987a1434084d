# RC4: export trusts a stopped replica whose log names one voter

State: fixed

Found by the independent tester `replica-changes`, a model. With an older reading store or `state/`, export and backup
lacked confirmed readings.

Cause: RP9's fix had an exception for a sole voter.

Fix: The exception is gone.

Test: `tests/end_to_end/test_outdated_replicas.py::test_commands_at_a_replica_that_is_behind`.
