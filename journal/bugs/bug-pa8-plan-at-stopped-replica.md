# PA8: `site plan` at a stopped replica refuses a new detector

State: fixed

Found by the independent tester `pairs`, a model. It said "unknown detector".

Cause: The command read the stopped replica's own manifest.

Fix: It reads the committed one.

Test: `tests/end_to_end/test_outdated_replicas.py::test_commands_at_a_replica_that_is_behind`.
