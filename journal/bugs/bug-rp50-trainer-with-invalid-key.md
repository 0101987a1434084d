# RP50: a replica with an invalid `identity.pem` stays the trainer without training

State: fixed

Found by a developer, a model, with a script of the tester `replica-changes`. After a failover to that replica, no step ran for 11 s. The script
had passed whenever the other follower won.

Cause: Each new worker published once before its engine failed, so it never counted as stalled.

Fix: An elected worker loads the key just before it starts its engine, and reports a failure. Its replica then hands over at once, also within the
10 s that a successor normally gets. A running trainer never checks the file; an earlier attempt did, which caused RJ6. In three real failovers to such a replica, steps
resumed 1.8 to 2.0 s after the kill.

Cost: That replica is no successor in a handover for the next 60 s, even if the file is repaired.

Known from reading, and not fixed: a running trainer with an invalid key cannot apply a new manifest. It reports `configuration_rejected`.

Test: `tests/site/test_configuration_files.py::test_elected_replica_reports_that_it_cannot_train_with_an_invalid_key` and
`tests/replication/test_simulator.py::test_new_leader_hands_over_as_soon_as_its_worker_reports_a_start_failure`. Both failed without the fix.
