# OV6: A hub's clients reconnect together, and cost a replica its leases

State: partly fixed

Found by the independent tester of overload, a model, with `overload/measure/reconnect_after_pause.py`. After a pause of 3 s, 12,000 clients failed for 22 s.
A flood or a saturated uplink caused elections at replicas, and posts on new connections timed out.

**Cause.** One loop iteration answered every ready connection, so leases, posts and handshakes waited for all clients several times. Clients left the kernel's queue only when they were about to time out.
Nothing bounded the responses in a replica's uplink. With over about 1,000 clients, HAProxy opened a new connection to a replica for each request.

**Fix.** [Bounded iterations](../reconnect-storms.md) and [a window for the uplink](../saturated-uplinks.md), which also list the failed attempts.

**Still open.** Clients with one connection each need 2 to 3 times the CPU time of their handshakes to recover, about as before. Requests come first until 1,650 handshakes have shown that the clients are no pools, and always at a replica.
An earlier priority made pools fail 3 to 200 times as many requests.

**Cost.** A saturated process answers up to a fifth fewer requests. A replica with a saturated uplink answers some large requests with 503. Each follower has a third connection to the trainer, and a busy one a connection to each other voter.

**Tests.** tests/http/test_request_queue.py, test_listener.py, test_handshake_policy.py and test_send_window.py, and tests/replica/test_uplink_monitor.py. tests/deploy/test_haproxy.py has the proxy's part. `test_first_hundreds_of_single_clients_get_priority` is expected to fail.
