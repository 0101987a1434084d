# RP30: replicas never connect to a name whose first address drops packets

State: fixed

Found by the independent tester `failover`, a model. With IPv6 dropping packets, two survivors held no election over
IPv4.

Cause: One timeout covered all addresses, which were tried in turn.

Fix: All addresses are dialed at once, and the first handshake wins.

Test: `tests/site/test_replica_link.py::test_silent_name_and_silent_address_delay_no_connection`.
