# MB14: A rotation cuts a hub's edges, and a hub stays at a silent relay

State: fixed

Found by the independent tester `alliance`, a model (`alliance/rotation_cuts_edges.py`, `relay_loss_at_hub.py`).

**Cause.** The old certificate was withdrawn 1 s after the switch, before the budget allowed all handshakes. An edge with rare frames has three times the timeout.

**Fix.** Polls hold the card for 3 s, plus the time of three handshakes per neighbor. A relayed edge that is silent for 5 s is dialed on all routes, and keeps its connection and its timeout meanwhile.

**Cost.** The old key stays valid longer: 5 s at 6 neighbors, and 63 s at 150. A hub's other edges still wait for the budget: with 15 neighbors at a tenth of the default, the first moved after 6.4 s and 90% after 23 s.

**Test.** tests/membership/test_site_faults.py: `test_previous_certificate_stays_published_while_connections_are_renewed`. tests/transport/test_network.py: `test_silent_relay_is_bypassed_before_the_timeout_of_a_slow_edge`.
