# RP25: starved replicas lose their leases again and again

State: open, no fix possible

Found by a developer, a model. Three replicas on one core with 32 busy processes had 4 to 12 elections in 25 s.

Cause: A server that does not run for 0.8 s sends what a paused or dead one sends: nothing.

Fix: None. The others must replace a silent trainer within about a second, so any timeout that tolerates this load
breaks that promise. A starved worker already gets 30 s, because its server can tell. No change is lost and no answer is
wrong. Give each server a fair share of a core.

Test: `tests/replication/test_simulator.py::test_starved_trainer_keeps_its_epoch`.
