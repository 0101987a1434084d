# QN6: During a flood, HTTPS clients without keep-alive time out

State: fixed

Suspected by the developer of the handshake policy, and measured by the independent tester `flood`, a model, with `flood/clients_without_keep_alive.py`. A server had half a core, a flood from 3,000 connections, and 200 clients that connect for each request.
These are single runs on a busy machine.

| | Their requests/s | Median, s | Over 2 s |
|---|---|---|---|
| a649edff | 103 | 1.84 | 22% |
| With the handshake policy | 41 | 6.52 | 84% |
| Fixed, with batches of up to 8 | 147 | 1.23 | 26% |
| **Fixed, with batches of up to 16** | 203 | 0.82 | 7% |

**Cause.** While requests are queued, an iteration starts one handshake. Earlier, each connection that had been served and closed made room for another, and that rule was removed together with its test.

**Fix.** Each connection that ends after one authenticated request adds a handshake, up to 16 in an iteration. A connection that has had a second request adds none, so clients that time out together do not.

**Cost.** Such clients can take about 8 ms of each iteration from the others. The runs of [reconnecting clients](../reconnect-storms.md) were not repeated.

**Test.** tests/http/test_listener.py: `test_connections_that_closed_after_one_request_are_replaced_in_a_flood`.
