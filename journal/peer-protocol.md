# Peer protocol

The problem: keep P2, P4, P5 and P7 with no waiting and no leader. These choices go beyond the
starting design. Those without figures came from reasoning about counterexamples; simulator.md has
the bugs that the simulator then found in them.

| Choice | Why | Rejected |
|---|---|---|
| A new site starts at wall time minus the region's creation time | Staggered starts agree at once | Starting at 0: the maximum would cross 30 hops at one hop per step |
| Frames echo the receiver's incarnation and remembered step | A delayed frame must not count as catching up, and a site that ran ahead must not go back after losing its disk | Trusting any frame of a serving neighbor |
| Any frame that is not the sender's newest is dropped | Duplicates and replays then change no state, so weights stay bit-identical | Per-message checks: a message rejected once could be accepted on its second copy |
| Messages are selected before the commit | The audit record covers all that leaves, even after a crash | Logging sends in the next step |
| Refill 43,000 and burst 23,000 instead of 45,000 and 25,000 | On paper, a saturated hub whose last burst is retransmitted three times came within 1% of the 10 s limit. The harness measured at most 466,972 B in 10 s at a hub | The starting values |
| Gradients and training embeddings share one rotation, with a reserve | Under strict priority a hub returns gradients forever and never sends an embedding | Strict priority |
| A hub requests a frame interval | At 5 KB/s the acknowledgments for 25 neighbors alone can exceed the budget | Charging them afterward only |

## Wrong guesses

- **Expiry exactly at the slot boundary.** On an overloaded machine the outside check found 1,082 of
  600,275 responses whose input had expired by the neighbors' clocks; the samples were all about
  0.1 s past a boundary. Frames are read once per step, so a site's clock trails by up to 50 ms per
  hop. Inputs now expire 0.4 step early. The unchanged check then found none in three overloaded
  runs of 1.2 million requests.
- **Always listening for 2 s at start.** It cost restart time and adds nothing once every neighbor
  has answered.
- **LMDB never holds the GIL on disk.** Under `fsfreeze`, all forecasts stopped. Starting a read-only
  transaction writes to the mapped lock file with the GIL held. `max_spare_txns=0` did not help.
  A site now reads its readings in write transactions, which release the GIL, off the trainer thread.
- **The handshake size limit** also counted application data that arrived with the last handshake
  record. It now applies only while the handshake is incomplete.

The simulator's real-time P4 check allows for the injected network delay. A second engineer
reviewed that: no protocol can tell one-way delay from offset, and docs/promises.md states the limit.
