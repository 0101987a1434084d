# RD3: the remedy for a sole voter's lost checkpoints discards its readings

State: fixed

Found by the independent tester `replica-followup`, a model. It advised recovering a serving replica, which lacked 6
readings that the voter had.

Cause: One message covered both stores.

Fix: If the reading store is current, the message names the voter itself. A serving replica cannot see the log of a
voter that has exited, and still names itself.

Test: `tests/end_to_end/test_outdated_replicas.py::test_only_voter_exits_if_a_store_is_missing`.
