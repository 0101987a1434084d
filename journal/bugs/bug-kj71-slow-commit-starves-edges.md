# KJ71: A hub with a slow commit trains its edges too little

State: partly fixed

Found by [a run on several machines](../several-machines.md): the worst edge of a replicated hub had 7.5 batches a minute instead of 12, at round trips of 100 and 300 ms. A first search in the simulator found nothing,
because its commits took at most 20 ms. A large or replicated hub sends its frames long after its step has begun, and a slow disk in the simulator has that effect.

**Cause.** There are three.

1. A step planned its frames with the tokens at its start. The refill during its commit overflowed the bucket, so the hub lacked the bytes for training embeddings.
2. A handshake needs room in the window, and was admitted only between steps. If the commit and the round trip together exceed a step, the window has room only during the commit. Some edges then never opened.
3. A step's frames are planned before its commit, because its audit record lists them. In that same case, most edges still have an unacknowledged frame then, although they are free after the commit. The hub sends in every second step, and has no room for training.

**Fix.** A step may also spend the refill of the shortest delay of the last 3 steps. Waiting handshakes are also admitted when the frames are read, which happens after a slow commit.
And the plan counts the edges and the window that acknowledgments should free within that delay. The send still checks the measured window, and skips an edge whose frame is unacknowledged, so P7 rests on no estimate.
Planning after the commit would instead need a second durable write per step for the audit record.

The table is from the simulator: 15 neighbors at a tenth of the budget, each trained in one cycle of a set, and one seed. Cells have the worst edge's batches of 16 at the hub and at a leaf, and then the open edges.

| Commit; round trip | Before | With the first two fixes | With all three |
|---|---|---|---|
| 0.1 s; 100 or 300 ms | 16, 16; 15 | Not run | Not run |
| 0.2 s; 100 ms | 11, 16; 15 | 16, 16; 15 | 16, 16; 15 |
| 0.35 s; 100 ms | 0, 14; 15 | 0, 14; 15 | 7, 16; 15 |
| 0.45 s; 100 ms | Not run | 0, 16; 15 | 0, 16; 15 |
| 0.2 s; 300 ms | 0, 0; 12 | 0, 15; 15 | 16, 16; 15 |
| 0.35 s; 300 ms | 0, 0; 12 | 0, 15; 15 | 16, 16; 15 |
| 0.6 s; 300 ms | Not run | 0, 5; 15 | 7, 5; 15 |

The real run recorded no commit times, and was not repeated, so it may have had further causes. A stall of 4 s also costs the blocks whose turn it is a whole set, which is half of a measured minute.

**Still open.** Near the limit of neighbors, a commit that takes most of a step. The window holds only a part of a step's frames, and the worker sends nothing while it commits, so the rest has no time.
A short round trip is worse, since each byte then reserves more retransmissions. At 0.45 s and 100 ms, half of the leaves' inputs are fresh. It would take a transport on a thread of its own. Beyond a whole step, the gradients expire too.

**Cost.** It was not measured; a step makes a few more arithmetic operations. If a commit is suddenly faster, some of that step's frames wait for their tokens.

**Tests.** tests/transport/test_machine.py: `test_hub_with_a_slow_commit_connects_all_distant_neighbors`, and `test_hub_with_a_slow_commit_trains_each_batch`, whose case of 0.45 s is expected to fail.
