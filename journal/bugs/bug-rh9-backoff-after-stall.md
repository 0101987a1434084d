# RH9: an election waits for up to 9 s after a disk stall has ended

State: fixed

Found by the independent tester `replica-review`, a model. This was a regression of PA6's fix.

Cause: One slow write counted as a slow disk, and nothing writes without a trainer.

Fix: It takes two in a row. 12 trials then resumed within 0.2 s.

Test: `tests/replication/test_simulator.py::test_election_follows_the_end_of_a_single_stall`.
