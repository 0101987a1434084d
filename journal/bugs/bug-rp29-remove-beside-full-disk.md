# RP29: remove counts a voter with a full disk as running

State: fixed

Found by the independent tester `failover`, a model. Removing the healthy follower stopped all posts and steps.

Cause: The command and the leader counted every voter that answered.

Fix: The leader first appends an empty entry, and removes a voter only once a majority of the remaining ones has written
it and has no storage fault. The command refuses at once for a known fault.

Cost: a removal takes 0.25 s longer.

Test: `tests/end_to_end/test_outdated_replicas.py::test_trainer_with_outdated_files_hands_over_and_is_not_relied_on`.
