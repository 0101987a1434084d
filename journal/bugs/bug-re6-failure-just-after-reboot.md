# RE6: the trainer's failure just after a follower's reboot stops the site

State: fixed

Found by the independent tester `replica-second`, a model.
That follower was ready already. This was a regression of RC1's fix.

Cause: The successor waited for the dead trainer to hear of an admission that this trainer had announced itself.

Fix: Whoever has sent an admission is known to have it, and it is sent before the follower is ready (RE3).

Test: `tests/replication/test_simulator.py::test_voter_may_fail_while_another_catches_up`.
