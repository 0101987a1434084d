# RC7: a hand edit of the key or the weights stops the other replicas

State: fixed

Found by the independent tester `replica-changes`, a model. An `identity.pem` without its key replaced the valid one
everywhere. A weights file that only one machine had kept another replica from starting.

Cause: Only the certificate was checked. The path of the weights is shared, but the file is not.

Fix: Both identity files must load as a key with its certificate, and the card must list that of `identity.pem`.

A replica without the weights file starts, serves, votes and reports `configuration_rejected`. If it is elected, it hands
over. Sharing the file was rejected: its 0.7 MB would travel with the access lease at each change of a token.

Test: `tests/site/test_configuration_files.py::test_unusable_identity_is_not_shared`,
`tests/end_to_end/test_outdated_replicas.py::test_replica_without_the_weights_file_serves_and_hands_over` and
`tests/replication/test_simulator.py::test_leader_whose_engine_cannot_start_hands_over`.
