# PR4: a follower that is behind answers with outdated readings

State: fixed

Found by the independent tester `promises`, a model. With 30% of the packets to it lost, a replica answered with values
that had been corrected up to 25 s before.

Cause: Leases and entries take different connections, and a follower ignored commits beyond its own log.

Fix: The index that a query waits for comes with the heartbeats; see `bug-rp14-stalled-follower-answers.md`. A lag of
over 20 entries is reported as `replica_catching_up`.

That alone left 1 outdated answer of 10: a query waited for the store, but read the history in memory, which follows up
to 0.5 s later. A query at a replica now loads the history first.

Test: `tests/site/test_replica.py::test_follower_that_gets_leases_but_no_entries_does_not_answer_from_its_stores`.
