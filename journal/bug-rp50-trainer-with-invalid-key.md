# RP50: a replica with an invalid `identity.pem` stays the trainer without training

State: open, attempt failed

Found by a developer, a model, with a script of the tester `replica-changes`. After a failover to that replica, no step ran for 11 s. The script
had passed whenever the other follower won.

Cause, from reading: Each new worker published once before its engine failed, so it never counted as stalled.

Fix: None. Counting an invalid key like missing weights caused RJ6, and was undone. The worker should report it only when its engine
has to start.

Test: `tests/site/test_configuration_files.py::test_elected_replica_reports_that_it_cannot_train_with_an_invalid_key`, which is expected to fail.
