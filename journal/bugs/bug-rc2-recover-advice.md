# RC2: the advice for recover ignores serving replicas

State: fixed

Found by the independent tester `replica-changes`, a model. An outdated voter named itself beside a current serving
replica, and `recover` lost 6 readings.

Cause: Only vote requests of voters carried the end of a log.

Fix: The requests of other replicas, and all answers, carry it too.

Test: `tests/replication/test_simulator.py::test_survivors_learn_whose_log_is_newer_even_without_a_vote`.
