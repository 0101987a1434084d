# LG5: a follower's confirmed reading takes up to 1.55 s to reach the forecasts

State: fixed

Found by the independent tester `scale`, a model. At a step period of 5 s, 13 of 29 posts took over 1 s.

Cause: The trainer loaded it only in its next maintenance pass, after 0.5 s, and published once a second.

Fix: It loads each command at once, and publishes at least every 0.75 s.

Test: `tests/end_to_end/test_outdated_replicas.py::test_trainer_loads_a_followers_post_without_the_maintenance_delay`.
