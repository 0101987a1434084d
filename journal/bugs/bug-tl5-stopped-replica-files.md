# TL5: commands at a stopped replica use its outdated files

State: fixed

Found by the independent tester `tools`, a model. A second `site source` dropped the flow unit of the first, also under
concurrent commands without replicas. The card that `rotate-certificate` named still had the retired key.

Cause: They read the local files outside the edit, and a stopped replica did not get the changed card.

Fix: `site source` reads within its edit. `token`, `list-tokens`, `annotations`, `source` and `update` read a running
replica's files. A command that changes the card writes it to the stopped replica too. `confirm-level` needs current
readings for its defaults.

Test: `tests/end_to_end/test_outdated_replicas.py::test_commands_at_a_replica_that_is_behind`.
