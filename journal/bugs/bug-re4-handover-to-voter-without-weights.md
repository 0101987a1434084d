# RE4: the trainer hands over to voters that lack the weights

State: fixed

Found by the independent tester `replica-second`, a model.
During a neighbor's outage, no step ran for up to 24 s. It came from the fixes of LG2 and RC7.

Cause: A follower learned that it cannot train only once it was elected.

Fix: Each replica checks the committed weights, and reports `replica_stalled` while it lacks them.

Test: `tests/end_to_end/test_outdated_replicas.py::test_replica_without_the_weights_file_serves_and_hands_over`.
