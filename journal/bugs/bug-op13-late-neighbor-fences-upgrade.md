# OP13: OP3 remains if the neighbor is down at the first start

State: fixed

Found by the independent tester `lifecycle`, a model. The site exited at its next start beside that neighbor.

Cause: The time of 0.5.0's last step was recorded only when a neighbor's record arrived.

Fix: The first start after an upgrade records it in `.generation.toml`.

Test: `tests/site/test_fencing.py::test_later_step_of_an_earlier_release_supersedes_the_replicas`.
