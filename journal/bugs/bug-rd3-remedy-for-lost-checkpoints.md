# RD3: the remedy for a sole voter's lost checkpoints discards its readings

State: fixed

Found by the independent tester `replica-followup`, a model. It advised recovering a serving replica, which lacked 6
readings that the voter had.

Cause: One message covered both stores.

Fix: If the reading store is current, the message names the voter itself. With one or two voters, each has every
confirmed change. So `replica recover` at a replica without a vote then needs `--accept-loss`, and that replica's remedy
names a voter first. With more voters no single one is known to be complete, and the survivors compare their logs.

Test: `tests/end_to_end/test_outdated_replicas.py::test_only_voter_exits_if_a_store_is_missing` and
`test_serving_replica_does_not_silently_replace_the_only_voter`.
