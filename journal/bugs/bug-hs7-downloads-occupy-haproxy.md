# HS7: 24 slow downloads block all forecasts behind HAProxy

State: fixed

Found by the independent tester `serving`, a model. Other clients got 503 for over 75 s.

**Cause.** A download occupies one of the 8 connections to its replica until the client has read it.

**Fix.** HAProxy counts the responses over 64 KiB that are in transfer. From 4 on, forecasts go to a backend without a limit. Removing the limit altogether would bring back the burst of handshakes at each failover, and the URL does not tell a response's size.

**Cost.** While large responses are in transfer, a failover can cause more handshakes. A request that is queued in the instant in which all connections begin large responses still waits for one of them.

**Test.** tests/deploy/test_haproxy.py: `test_unread_large_responses_block_no_other_forecast`. serving/haproxy_downloads_block_forecasts.py fails before and passes after.
