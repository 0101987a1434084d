# QX1: A post whose client closed at once replaces its correction at another replica

State: fixed

Found by the independent tester `stamps`, a model (`stamps/early_close_at_replica.py`). With a client's timeout of 0.05 s and a worker paused for 1 s, 6 of 6 corrections were lost.

**Cause.** A close within 0.1 s of the request counted as a half-close, however long the post then waited.

**Fix.** Before it proposes a change, a replica takes any closed connection as abandoned once the request is 0.1 s old.

**Cost.** A client that half-closes gets 503 from a replica that needs longer than that. A correction that is confirmed within those 0.1 s remains part of ST30.

**Test.** tests/end_to_end/test_abandoned_requests.py: `test_post_that_its_client_abandoned_in_a_stalled_worker_is_not_stored`.
