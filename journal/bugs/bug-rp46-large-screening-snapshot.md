# RP46: a large screening snapshot is restored at one replica only

State: fixed

Found by a developer, a model, from a tester's lead. The snapshot has 41 KB per detector after 28 days, so it exceeds 15 MiB from about 380
detectors.

Cause: It did not fit into one command of the log, and was written directly.

Fix: It is sent in parts, which each replica joins. One that lacks a part keeps its own snapshot.

Test: `tests/cli/test_changes.py::test_large_screening_snapshot_is_restored_only_through_operations`.
