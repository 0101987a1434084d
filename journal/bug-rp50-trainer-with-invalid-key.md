# RP50: a replica with an invalid `identity.pem` stays the trainer without training

State: fixed

Found by a developer, a model, with a script of the tester `replica-changes`. After a failover to that replica, no step ran for 11 s. The script
had passed whenever the other follower won.

Cause, from reading: Each new worker published once before its engine failed, so it never counted as stalled.

Fix: An invalid key counts like missing weights, and the replica hands over.

Test: `tests/end_to_end/test_outdated_replicas.py::test_trainer_with_an_invalid_peer_key_hands_over`.
