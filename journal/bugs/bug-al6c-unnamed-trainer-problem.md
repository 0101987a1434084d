# AL6c: followers report the trainer's lost archive or full disk as their own

State: fixed

Found by the independent tester `alerts`, a model. The alert and `site doctor` pointed to the wrong machine. 0.5.0 has it too.

Cause: A follower named the replica only in the problems of its own worker.

Fix: It names the trainer in those that it has from the trainer's worker.

Test: `tests/site/test_replica.py::test_follower_names_the_trainer_in_the_problems_of_its_worker`, which failed without the fix.
