# OP14: after a downtime, a successor serves the old forecast

State: fixed

Found by the independent tester `lifecycle`, a model. For 0.5 s, answers had an origin from before 45 s of downtime.

Cause: A follower took any step that it received for a new one, also while it caught up.

Fix: The leader sends the age of its newest step.

Test: `tests/replication/test_simulator.py::test_successor_serves_no_forecast_from_before_a_downtime`.
