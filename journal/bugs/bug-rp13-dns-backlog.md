# RP13: DNS timeouts for a dead replica stop the healthy ones

State: fixed

Found by the independent tester `review`, a model. After 45 s of silent lookups for one name, the two healthy replicas
could not reconnect.

Cause: Lookups queued in the event loop's two resolver threads, and a timeout did not cancel them.

Fix: Replicas use the neighbors' resolver: one lookup at a time for each name, on its own thread, and the last known
addresses meanwhile.

Test: `tests/site/test_replica_link.py::test_silent_name_and_silent_address_delay_no_connection`.
