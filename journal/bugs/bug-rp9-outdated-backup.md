# RP9: backup and export succeed at an outdated replica

State: fixed

Found by the independent tester `replicas`, a model. At a replica that was stopped or had a full disk, both exited with
0 and lacked 600 confirmed readings. The tester `operations` found it too.

Cause: Only commands that change readings waited for the replica to catch up.

Fix: `export`, `backup` and `changes` pass the same barrier, and refuse at a stopped replica.

Cost: reading a stopped or failed replica needs `--allow-outdated`, even if the whole site is stopped, since it cannot
know that it stopped last.

Test: `tests/end_to_end/test_outdated_replicas.py::test_commands_at_a_replica_that_is_behind`.
