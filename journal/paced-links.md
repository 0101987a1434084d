# A replica's connections keep the uplink's queue short

**Problem.** Entries, forecasts and snapshots have their own connections, but share the uplink's queue with the heartbeats. Reno and CUBIC fill that queue, so
one large post cost the trainer its lease ([RP51](bugs/bug-rp51-large-post-on-slow-uplinks.md)). [The window for responses](saturated-uplinks.md) covered only clients.

**Design.** `PacedWriter` gives a socket only a window of unacknowledged bytes, from 32 KB up. After each round it scales the window toward the size that takes 0.2 s longer than
the path's shortest round trip. It grows by at most a factor of 2, and only halfway, since the connection to the other follower grows too. It is forgotten after 5 s without use.
Messages under 32 KB need no system call but one check per 32 KB. A receiver acknowledges a partial frame at once, or each round would wait for a delayed acknowledgment.

| Option | Result |
|---|---|
| A send buffer of 64 KB | Rejected earlier: 64 KB per round trip is too slow between distant replicas. |
| BBR | A process cannot choose it unless its machine allows that. |
| Scale the window when a round has ended, and poll only while data waits | 1 election in each of two runs. A round that spanned a pause between two entries looked short, so the window doubled, and the queue reached 395 KB. |
| Also poll until the round ends, and grow halfway | Chosen. The queue reached 246 KB with Reno, and 287 KB with CUBIC. |

**Measurement.** `experiments/finds/replicas/large_post_on_slow_uplinks.py`: three replicas of 200 detectors, uplinks of 6 Mbit/s with queues of 2 s, and two posts of 900,000 readings, on a busy machine.

| | Large posts with 200 | Elections | Forecasts with 503 | Small posts with 503 |
|---|---|---|---|---|
| Before, Reno | 1 of 2 | 9 | 293 of 1,120 | 32 of 184 |
| Now, Reno | 2 of 2, in 17 s each | 0 | 0 of 1,347 | 0 of 195 |
| Now, CUBIC | 2 of 2, in 16 and 18 s | 0 | 0 of 1,363 | 0 of 201 |

**Snapshots** aim at 0.03 s instead. The clients' window grows only below a delay of 0.1 s, so a snapshot at 0.2 s still throttled clients that do not use the link (QO1).

**Wrong guess.** With the queue on the sender's own interface, the old code passed too. Linux limits what one socket has in a local queue, so the queue must be behind a router.

**Cost.** A large message after 5 s without one needs a round per doubling: 5 rounds for 1 MB, each of at least 1 ms or one round trip.
Behind other traffic that keeps the queue above 0.2 s, a connection sends only 32 KB per round trip.
