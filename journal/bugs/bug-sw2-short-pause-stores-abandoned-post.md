# SW2: after a pause of under 2 s, an abandoned HTTPS or large post overwrote a correction

State: fixed

Found by the independent tester `serving-review`, a model. A remainder of SY7, which 0.5.0 has too.

**Cause.** A TLS `close_notify` or the rest of the body arrived with the FIN, so the request looked new, and the server missed its own pause.

**Fix.** A replica notices any pause of over 0.2 s. A site without replicas orders its posts itself, and keeps the limits of 1 and 2 s.

**Cost.** Ten timers per second at a replica. After a pause of 0.1 s, it may answer 503 to a client that half-closes.

**Test.** `test_replica_drops_an_abandoned_post_whose_end_arrives_after_a_short_pause`.
