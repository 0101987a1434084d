# RJ6: an invalid `identity.pem` at all running replicas stops training

State: fixed

Found by the independent tester `replica-last`, a model. This was a regression of RP50's fix.

Cause: The trainer, which had the key in memory, handed over, and no successor could start.

Fix: RP50's fix is undone.

Test: `tests/end_to_end/test_outdated_replicas.py::test_running_trainer_outlasts_invalid_peer_keys`.
