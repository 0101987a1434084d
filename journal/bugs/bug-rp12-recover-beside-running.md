# RP12: recover succeeds beside running replicas

State: fixed

Found by the independent tester `replicas`, a model. A replica with a deleted `state/` became a second trainer without
readings. So did one after another had been recovered.

Cause: The command probed the members in its own log, which was empty, and took a failed TLS handshake for a stopped
replica.

Fix: It refuses with an empty log, beside a member that is paused or has another key, and if this replica has seen a
newer log in a failed election. `--accept-loss` overrides that. `replica_no_majority` names the survivor with the newest
log.

Test: `tests/end_to_end/test_outdated_replicas.py::test_commands_at_a_replica_that_is_behind`.
