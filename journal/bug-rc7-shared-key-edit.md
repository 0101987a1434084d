# RC7: a hand edit of the key or the weights stops the other replicas

State: partly fixed

Found by the independent tester `replica-changes`, a model. An `identity.pem` without its key replaced the valid one
everywhere. A weights file that only one machine had kept another replica from starting.

Cause: Only the certificate was checked. The path of the weights is shared, but the file is not.

Fix: Both identity files must load as a key with its certificate, and the card must list that of `identity.pem`.

What remains: every machine needs the weights file. A replica without it exits at its start, and names the file. Sharing
it was not built.

Test: `tests/site/test_configuration_files.py::test_unusable_identity_is_not_shared` and
`test_weights_that_only_one_machine_has_stop_no_other_replica`.
