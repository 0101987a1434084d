# SV14: a one-way outage took a hub over both byte limits

State: partly fixed

Found by the independent tester `core`, a model: up to 12,534 of 10,000 bytes in 1 s and 51,958 of 50,000 in 10 s, at 24 neighbors over IPv6.

**Cause.** The hub acknowledges each retransmission of its neighbors. Those bytes were reserved only for a silent edge, and these edges
are not silent. The estimates also assumed IPv4 headers.

**Fix.** Each open edge reserves three acknowledgments, up to half of the window, and the estimates use the link's header size. The
script then measured 7,496 and 47,282 bytes. In the simulator, with 12 to 30 neighbors, the peaks fell from 11,300 and 51,830 to 8,022 and 48,672.

**Post-quantum handshakes.** With the flights of OpenSSL 3.5, the simulator showed up to 10,759 bytes in 1 s when an outage began during a
handshake: the retransmissions of an inbound one were not charged. They are now, and the peak over 210 outages at 3 to 25 neighbors is 9,962.
It was not run with that library. The test is `test_hub_keeps_its_budget_when_an_outage_begins_in_a_post_quantum_handshake`.

**Failed attempts.** Adding the reserve to that of silent edges closed the window, and starved a live edge for 11 s. A floor of one
frame was below the threshold for handshakes, so the last edges never opened.

**Still open,** as docs/promises.md says: packets that the network holds for longer than their connection lasts. The kernel answers them
with resets after the socket is gone. Keeping closed sockets behind a filter was tried in the simulator. For holds of 30, 40 and 60 s at
25 neighbors it lowered the peak from 22,815, 31,265 and 60,943 bytes to 8,720, 17,999 and 47,677, so it was not built: the rest answers the held
connection attempts, which have no socket. Dialing less cannot close it: a hold looks like a partition, after which edges must return
within 10 s. So 25 edges add at least 2.5 packets per second of the hold, and the kernel's answers of 66 bytes exceed the limit from 61 s on.
It would take a rate limit in the host's kernel, which needs privileges, or a transport without TCP.

**Test.** `test_hub_keeps_its_budget_when_only_its_own_packets_are_lost`. `test_hub_keeps_its_budget_when_packets_are_held_for_longer_than_its_connections`
is expected to fail.
