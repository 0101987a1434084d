# RC8: the first trainer's failure after an upgrade leaves no valid stores

State: fixed

Found by the independent tester `replica-changes`, a model. Both followers awaited a snapshot of the dead trainer, and
no post was confirmed. This was a regression of ST42's fix.

Cause: A follower that was upgraded at another entry than its leader gave up its stores for good.

Fix: It uses them again if that leader is gone before the installation begins.

Test: `tests/replication/test_simulator.py::test_stores_of_another_upgrade_index_are_valid_again_without_that_trainer`.
