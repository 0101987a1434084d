# LG2: a trainer that is cut off only from its neighbors never hands over

State: fixed

Found by the independent tester `scale`, a model. All forecasts were local-only for 80 s, although the other voters reached
every neighbor.

Cause: No fault described it.

Fix: A trainer whose neighbors have all been unreachable for 30 s hands over, and is then not chosen for that cause for
10 minutes. Followers do not probe the neighbors, since only the trainer may talk to them.

Cost: while all neighbors are really down, each voter hands over once in 10 minutes, which skips about two steps.

Test: `tests/replication/test_simulator.py::test_trainer_that_reaches_no_neighbor_hands_over_once`.
