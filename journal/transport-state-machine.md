# The peer transport as one state machine

## Problem

The connection rules of 0.3.0 read clocks and sockets directly, and the simulator had a second, simpler
transport. So the stall rule, the socket filter and the reconnection delay ([delay-spikes.md](delay-spikes.md))
ran only in the fault harness. Two faults came from the same patches: the cap on unacknowledged bytes
applied once per step, and two processes with one key replaced each other's connections for ever.

## Shape

`machine.py` takes `now` and acts on `Link` objects; a socket and the simulator's TCP model implement those.
Returning command lists instead, as h11 does, was not built: each step needs a measurement between two
actions on each edge, which would be a round trip through the driver.

## One reservation instead of four rules

| 0.3.0 | Now |
|---|---|
| A cap on unacknowledged bytes, per step | The window is what remains after reserving the kernel's possible bytes of the next second. It reopens within the slot, and the frames are paced. |
| A stall rule with four constants resets dead edges that hold the cap | Deleted. A dead edge's retransmission timer backs off, so its reservation falls. |
| A socket filter after 5 s without a timely frame on any edge | An overdue edge is filtered when its acknowledgments do not fit the reservation, so a delay of only some edges is covered too. |
| Handshakes wait for tokens that cover the frames in flight | They wait for the same window. |

`experiments/budget_use.py`, real sockets, one run; the figures of 0.3.0 are those of the fault report:

| Hub | 0.3.0: gradients at share of budget | Now |
|---|---|---|
| 30 neighbors | 50% at 72% | 89% at 86%, with the new model's smaller messages |
| 24 neighbors, 2 s steps | 58% at 19% | 100% at 21% |
| 6 neighbors, 2 s steps, 5 KB/s | 12.5% at 18% | 100% at 52% |

Wrong guesses:

- Pacing alone left the first row at 50%, at 85% of the budget. The outbox broke ties in favor of gradients, so
  the hub returned every gradient and sent half of its embeddings. The rotation now counts selections, not steps.
- Without the stall rule we expected dead edges to cost a live one almost nothing. In the simulator, with ten start
  times, a hub at 5 KB/s that loses 11 of 12 edges starved the last for 5.5 to 9.5 s (8.0 s with real sockets). The
  training reserve was subtracted from a window too small for any training frame. Without that it is 3.5 to 7.5 s,
  against 6.5 to 9.1 s in 0.3.0. The rest is the first frame to each dead edge. Sending overdue edges only a heartbeat
  was rejected on paper: between two sites with small budgets, healthy edges are often overdue.

## Both ends dial

In 0.3.0 the lower id had to reach a rebooted neighbor within its 2 s of listening (P5), so it could not delay its
own handshakes after an outage, and asked the listener to, through the TLS server name. Now a started site dials
all neighbors itself. The dialer applies the delay, the server name is gone, and a replica that becomes trainer
needs no entry in its neighbors' manifests. The price is a rule for simultaneous connections, which the lower id
decides, and some duplicate handshakes when neighbors start together.

## Duplicate identity

A process id never returns after a later start, unless both processes run. When it does, the neighbor keeps the
earlier process and refuses the later one in its `Hello`. Preferring the later one would let a forgotten test
restore take over a live site. The copy holds each edge once, for up to 6 s.

## Checks

| | Result |
|---|---|
| 3,000 schedules; in the second 1,500, P7 is checked at every packet | no violation |
| 88 schedules of 7 or 27 sites, all at 5 KB/s | no violation |
| 3,000 more with shed steps, 40 with the real model, one of 400 sites | no violation |
| Fault harness, 30 uneven sites at 5 KB/s: spikes of 2.5 to 8 s, partitions, a slow network | at most 7,384 B in 1 s and 46,568 in 10 s |
| The same with 28 sites at the default budget | at most 71,988 and 416,856 |

The simulator had counted each acknowledgment twice. With exact bytes, the `refill_budget` mutant sent 49,762 of
50,000 bytes and was legal, so its burst is now 20% too large instead of 10%. The unit tests of the stall rule and of
the server name went with their code; `tests/transport/test_machine.py` tests the outcomes instead.
