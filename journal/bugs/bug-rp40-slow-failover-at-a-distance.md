# RP40: a failover takes seconds between distant replicas

State: partly fixed

Found by a developer, a model, from a tester's lead. At a round trip of 120 ms, 8 kills of the trainer left 0.9 to 3.5 s
without a forecast, where the documents say about a second.

Cause: Both followers granted each other's prevote, and then split the votes, often repeatedly.

Fix: A voter that grants the prevote of one with a newer log, or an equal log and a higher name, does not campaign in
the first 0.8 s. 8 kills then left 1.3 to 2.2 s.

What remains: after the lease, a successor needs five round trips, and up to four more for new connections.

With the present lease, no protocol reaches a second. If the trainer dies just after it has revoked the read leases, the voters' promises
bind them for 0.8 s. A vote and a commit then take two round trips: 1.04 s. A lease of 0.35 s was tried in the simulator. It left at most
0.92 s at 120 ms, but at 240 ms a site without any fault had 20 epochs in 26 s, and did not serve. One of 0.5 s left up to 1.04 s.

Test: `tests/replication/test_simulator.py::test_distant_followers_do_not_split_the_votes`, and the expected failure
`test_distant_replicas_serve_again_within_a_second`.
