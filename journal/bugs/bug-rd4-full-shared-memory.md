# RD4: commands fail while `/dev/shm` is full

State: fixed

Found by the independent tester `replica-followup`, a model. `revoke-token` failed at a healthy site. This was a
regression of RC5's fix.

Cause: The working copy went there whatever its free space.

Fix: With under 32 MB free, it goes to the site's directory.

Test: `tests/end_to_end/test_outdated_replicas.py::test_commands_with_full_volumes`.
