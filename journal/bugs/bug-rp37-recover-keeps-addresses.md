# RP37: recover leaves lost addresses on the card

State: fixed

Found by the independent tester `failover`, a model. A later `replica add` added its member, and then failed with too
many addresses.

Cause: The command did not update the card.

Fix: It leaves only the survivor's address. On a full card, `replica add` drops the oldest address.

Test: `tests/end_to_end/test_outdated_replicas.py::test_commands_at_a_replica_that_is_behind`.
