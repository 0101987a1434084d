# OU10: HAProxy answers only 503 over a slow link

State: fixed

Found by the independent tester `outputs`, a model. With 280 ms per round trip, 20 of 20 requests failed.

Cause: `timeout connect 250ms` includes the TLS handshake.

Fix: It is 500 ms for forecasts, which keeps their documented failover time, and 3 s otherwise. While no replica passes
the fast check, backup servers with a 3 s check take all requests. Archive exports and large chunked posts get 65 s, and
docs/client.md says exactly what is repeated.

Cost: Two more checks per replica every 3 s. Until a paused replica is marked down, a new connection to it waits for the
longer timeout.

Test: `tests/deploy/test_haproxy.py::test_forecasts_arrive_over_a_slow_link`,
`test_an_export_and_a_large_chunked_post_may_exceed_the_usual_timeout`.
