# TL11: a removed replica's directory still changes the site

State: fixed

Found by the independent tester `tools`, a model. `rotate-token` in the stopped, removed directory gave a working
operator token.

Cause: Commands at a stopped replica went to any running one, which accepts every holder of `replication.pem`.

Fix: Commands ask whether their replica was removed, and refuse.

What remains: all replicas share one key, so someone who edits that directory can pose as another replica. Ending that
needs a key for each replica, or a rotation that absent replicas survive; neither was built. `replica recover` replaces
the key.

No check of the request can help: with another replica's `replica.toml`, the removed directory equals an old copy of
that replica, which must rejoin and run commands. A secret for each replica would lock out every copy from before it.

No further attempt was made. A new key at each removal would lock out every replica that is down at that time, which is the usual
time of a removal. And the directory would still hold the peer key and the operator tokens, which must be rotated anyway.

Test: `tests/end_to_end/test_outdated_replicas.py::test_directory_of_a_removed_replica_changes_nothing`.

Since 0.7.0: Each replica has its own key (../replica-keys.md). The text above describes 0.6.0.
Test: `tests/end_to_end/test_outdated_replicas.py::test_removed_replica_cannot_pose_as_a_member_with_a_new_key`.
