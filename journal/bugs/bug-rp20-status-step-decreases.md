# RP20: the status's step goes backward between replicas

State: fixed

Found by the independent tester `record`, a model. While a dead follower's lease ran out, the trainer's status was one
or two steps ahead of the other follower's.

Cause: Only forecasts went through the switch of the step.

Fix: The trainer answers with the served step's status while its own is ahead, and a status waits for a switch: 0 of
1,607 pairs.

Test: `tests/site/test_replica.py::test_status_has_the_served_step_and_the_problems_of_its_own_worker`.
