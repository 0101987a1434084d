# PR12: a follower refuses posts long after a cut has healed

State: fixed

Found by the independent tester `promises`, a model.

- **Symptom:** with a step period of 40 s, posts got 503 for 24 s after the cut.
- **Cause:** the follower had dropped the connection for entries. The trainer, which alone dials, noticed that only at its next write.
- **Fix:** an idle connection sends a TCP keepalive every second.
- **Test:** `test_idle_link_notices_that_its_peer_has_dropped_the_connection` in tests/site/test_replica_link.py.
