# MB15: An outbound-only site accepts connections

State: fixed

Found by the independent tester `alliance`, a model (`alliance/outbound_only_accepts.py`).

**Cause.** Only the creation of a site bound its listener to loopback.

**Fix.** A site that its manifest lists as outbound-only closes each inbound connection before TLS. The listener stays, so that the reverse change needs no restart.

**Cost.** None.

**Test.** tests/transport/test_network.py: `test_outbound_only_site_accepts_no_connection`.
