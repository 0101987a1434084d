# RP22: a rotated token reads the status of a replica without a majority

State: fixed

Found by the independent tester `known`, a model. A replica that missed `rotate-token` and has no lease answers the old
token at `/v1/status` and `/metrics`.

Cause: It cannot tell a token that was rotated during its absence from one that was not: its disk and its messages are
the same in both cases.

Fix: None. Refusing both would break the promise that such a replica tells why it is down, on which `site doctor`, the
alerts and the choice of a survivor for `replica recover` rest. It gives no forecast or reading, and accepts no named
token. Stop a replica that is cut off if a token was stolen.

Test: `tests/end_to_end/test_outdated_replicas.py::test_rotated_token_reads_no_status_at_a_replica_without_a_majority`.

Since 0.7.0: A replica without a lease answers every token with 503. `site doctor` asks on the replication port, with the replica's key. The text above describes 0.6.0.
Test: `tests/end_to_end/test_outdated_replicas.py::test_rotated_token_reads_no_status_at_a_replica_without_a_majority`.
