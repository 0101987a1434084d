# RP24: a follower's own problems are reported nowhere

State: fixed

Found by the independent tester `clients`, a model. Neither `disk_nearly_full` nor `archive_lost` of a follower was in
any status.

Cause: A follower answered with the trainer's problems alone, and only a trainer checked its free space.

Fix: Every replica checks its disk, and adds its own worker's problems to the trainer's.

Test: `tests/site/test_replica.py::test_status_has_the_served_step_and_the_problems_of_its_own_worker`.
