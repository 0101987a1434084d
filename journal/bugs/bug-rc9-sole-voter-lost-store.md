# RC9: the only voter waits for ever for a lost store

State: fixed

Found by the independent tester `replica-changes`, a model. With `state/readings` missing, it served nothing, and its
problem promised a repair.

Cause: Only a trainer gives snapshots, and no other replica can become one.

Fix: It exits, and names `replica recover` as the remedy.

Test: `tests/end_to_end/test_outdated_replicas.py::test_only_voter_exits_if_a_store_is_missing`.
