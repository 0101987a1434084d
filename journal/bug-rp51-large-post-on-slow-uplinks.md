# RP51: a large post stops replicas that all have slow uplinks

State: open, not reached

A lead of the independent tester `scale`, a model, which a developer repeated in 3 of 3 runs. With uplinks of 6 Mbit/s, one post of 900,000
readings failed, and at least two replicas answered 503 for over 3 s.

Cause, not traced: The entries probably fill the uplink's queue, so that heartbeats are delayed or dropped for longer than a lease.

Fix: None. It would need a limit on the rate of the bulk connection.

Test: `tests/replication/test_simulator.py::test_large_post_on_slow_uplinks_causes_no_election`, which models that queue, and is expected to fail.
