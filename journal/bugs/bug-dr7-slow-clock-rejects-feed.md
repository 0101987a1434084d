# DR7: A follower whose clock is behind rejects the feed with 200

State: fixed

Found by the independent tester `quorum`, a model. With a clock 3 minutes behind, it stayed ready and rejected current readings as `future`
(`quorum/slow_clock_replica_rejects_feed.py`).

**Cause.** Only the trainer compared the clocks, and only to choose a successor.

**Fix.** Each heartbeat has the wall time of the voters' majority. A replica that is 10 s from it fails `/readyz`, and answers posts and queries with
503. It keeps the last known time while no majority agrees.

**Cost.** Such a request first waits 1 s, because all clocks may just have been stepped together. A smaller difference still rejects the interval that
has only just begun, as at a site without replicas.

**Test.** tests/replica/test_faulty_replica.py, and tests/replication/test_simulator.py:
`test_replica_knows_that_its_clock_is_wrong_until_it_is_right`.
