# RP35: `site join` at a stopped replica reviews outdated files

State: fixed

Found by the independent tester `failover`, a model. It refused the current manifest, and committed one with a retired
key.

Cause: The review read the local files, outside the edit.

Fix: The review reads the site's committed files, and is repeated in the edit.

Test: `tests/end_to_end/test_outdated_replicas.py::test_commands_at_a_replica_that_is_behind`.
