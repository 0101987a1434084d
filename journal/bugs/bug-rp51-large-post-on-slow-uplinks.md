# RP51: a large post stops replicas that all have slow uplinks

State: fixed

A lead of the independent tester `scale`, a model, which a developer repeated in 3 of 3 runs. With uplinks of 6 Mbit/s, one post of 900,000
readings failed, and at least two replicas answered 503 for over 3 s.

Cause: TCP fills the uplink's queue with the entries, and heartbeats wait in it for longer than a lease. Two such posts per row, on uplinks of 6 Mbit/s:

| Congestion control, and queue in packets | Posts with 200 | Forecast requests with 503 | Trainer replaced |
|---|---|---|---|
| Reno, 1,000 | 1 | 182 | Both times |
| Reno, 100 | 2 | 4 | No |
| BBR, 1,000 | 2 | 0 | No |
| Reno, 1,000, with a send buffer of 64 KB | 2 | 0 | No |

CUBIC could not be measured.

Fix: None. The small send buffer was not kept: it allows 64 KB per round trip, so by calculation a change of 6 MB would exceed its timeout of 10 s
between replicas that are 120 ms apart, and snapshots would be as slow. A process cannot choose BBR unless its machine allows that. An operator can:
`net.ipv4.tcp_congestion_control=bbr`.

Test: `tests/replication/test_simulator.py::test_large_post_on_slow_uplinks_causes_no_election`, which models that queue, and is expected to fail.

**Clients can fill the link too.** On [several machines](../several-machines.md), a replicated hub of 5,000 detectors on 0d8ca80d twice lost power at all replicas, while the region answered 100,000 requests/s.
All clients went to the first replica that served, which was the trainer. Its link was saturated at 35 MB/s, and bare TCP had a median round trip of 300 to 600 ms and a longest of 1.8 s.
The lease ended 8 to 12 s after each election, and the same replica was elected again. The hub was not joint in the 55 s that were observed. No answer was wrong, and no reading was lost.
Two replicas' links could carry that load. [A window for the clients' responses](../saturated-uplinks.md) has fixed this trigger. It does not limit the entries of a large post.

The [release check on several machines](../several-machines.md) lost the lease three times with no fault or restart of a replica. The trainer's link was measurably congested in two of them.

**Fixed since.** The text above describes the first attempt. Each connection between replicas now has [a window that follows the queue's delay](../paced-links.md); that entry has the measurements and the cost.
Test: tests/replica/test_paced_writer.py bounds the delay. The simulator's test now has a queue with that bound, since the window lies below the protocol that it simulates.
