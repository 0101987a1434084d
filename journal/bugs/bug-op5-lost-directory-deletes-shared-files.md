# OP5: removing one replica's directory deletes the shared files at all

State: fixed

Found by the independent tester `lifecycle`, a model. `rm -r` or `mv` of a running follower's directory deleted
`annotations.toml` and `sources.toml` at every replica, which then forecast traffic on a closed road.

Cause: Any absent optional file counted as a hand edit.

Fix: A replica waits until no file under its directory has vanished for 1 s. If a store or a required file has gone
too, it writes the files again instead of sharing their deletion. Without `replica.toml` or `replication.pem` it does
neither. Cost: a deletion by hand takes 1 s longer.

Test: `tests/site/test_configuration_files.py::test_removal_of_a_directory_is_not_shared`.
