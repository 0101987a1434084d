# Send what changed: wire format 6

**All times here are from a busy 32-core machine (load average 50 to 80),** which inflates CPU times by about half. Counts and shares say more.
docs/edges.md describes the result.

## Problem
At 50 neighbors a hub applied 17% of its gradients, at 100 under 1%, and at 150 it was never joint. An edge cost 1,590 B/s, of which 99% of the live embeddings were repeats.
Every manifest revision replaced the engine and closed all connections.

## The budget
The bucket refills 43,000 B/s, which is 287 B/s for each of 150 edges. A frame costs 154 bytes before its first byte of content: 88 for TLS, TCP, IP and Ethernet,
and 66 for acknowledging the neighbor's frame. So 150 edges can have one frame a second and no more, whatever the encoding. That leaves 133 B/s.

| Per edge at 150 neighbors, B/s | Version 5 at the same rates | Version 6 |
|---|---|---|
| Packets | 154 | 154 |
| Header | 71 | 16 |
| Live embedding or renewal | 124 | 5, and 113 at each change |
| 15 training embeddings a minute | 56 | 53 |
| 15 gradients a minute | 56 | 17.5 |
| Sum | 461 | 246; measured 249 |

Each of the three savings is needed: with any one of them undone, the sum is over 287, or within 1% of it.

## Decisions
| Choice | Why | Rejected |
|---|---|---|
| The decoder of a connection turns a renewal back into its embedding. | It sees every byte in order, so the engine has one kind of live message, and all checks of age apply unchanged. | Keeping the embedding in the engine: a frame that is dropped for its clock or its tag would leave every later renewal without one. |
| A receiver that lacks an embedding says so in its frames. | TCP loses none, but a buggy sender then heals in one round trip instead of at its next change. | Closing the connection |
| A short header has differences from the last long one. | No field needs to wrap, and anything that does not fit falls back to the long header. | Differences from the previous frame, whose rounding accumulates |
| Each frame keeps a version byte. | Without it, half of all misaligned bytes are valid flags, and their times poison the replay filter. It costs 0.35% of the budget. | |
| Rates, revisions and slot digests travel in frames, not in the Hello. | They change while a connection is open. | |
| Rates follow from the degree and the budget alone. | Both ends can plan, and a far edge gets what a near one gets. | Sending whatever fits, as before: it favors short round trips, and cannot limit acknowledgments. |
| A shared embedding travels a set ahead, one position per cycle. | The receiver has it from the batch's first use, which alone updates the correlations. | Sending it within the set, which masks the neighbor in half of the uses |
| Its gradient comes from one use, on the edge's turn, times 8. | It is at most 3 steps old when applied, like any other. | The sum over all uses: all sums are ready in the last cycle, 86 KB within 4 s. |
| A frame carries up to 3 gradients. | A large site trains on an edge in 8 consecutive steps of 64, and has a frame in every second. | Extra frames, at 175 B each |
| Each slot has a digest, and a receiver zeroes those that differ. | There is no state to agree on or to save, and no step without the edge. | An active and a next layout per edge, switched when both have the next. An old layout on one edge beside a new one on another would be overlapping groups. |
| Both ends of a slow edge run early in the slot. | A renewal of step s + 2 must arrive before s + 3.4, less the round trip. At the end of a slot it cannot. | Not measured without it. |

## Results
`python -m benchmarks.hub_edges DIR --duration 75`, with 151 real sites; one run each. The 0.6.0 column is from earlier measurements, without delay where none is stated.

| | 0.6.0 | First working version | Now | Target |
|---|---|---|---|---|
| 100 ms: fresh at the hub; at the leaves, % | 84 at the leaves | 99.3; 99.7 | 100; 100 | 97 |
| 100 ms: batches a minute, worst edge, at the hub; at a leaf | Under 1 | 15; 13.1 | 15; 15 | 12 |
| 300 ms, 1% loss: fresh, % | 59, at 100 neighbors | 97.9; 99.3 | 99.3; 99.5 | 90 |
| 300 ms, 1% loss: batches a minute, worst edge | | 11.2; 5.6 | 15; 15 | |
| The hub's CPU per step, ms: 100 ms; 300 ms | 41 | 28; 41 | **23; 34** | 12 |
| All edges in use after a partition, s | | 13.0 | 12.4 | 25 |
| A change of detectors: closed connections; fresh at the hub and the leaves, % | All | 0; 95.3, 94.9 | 0; 100, 99.4 | None interrupted |
| Most bytes in 1 s; in 10 s | | 60,524; 427,197 | 60,624; 438,920 | 100,000; 500,000 |


With 300 neighbors, 68% of the inputs were fresh at both ends (59% on the hub's worst edge), and no promise was violated. The hub applied 5.0 batches a minute (4.7 at worst) and the leaves 3.5 (1.9).
The cause of that asymmetry was [frames that left without their gradient](bugs/wire-review.md). The hub took 79 ms a step, since inputs expire and return in every step.

The simulator ran 1,300 random schedules, of which two failed for the causes below, and 73 on a star of 12 at the minimum budget, where all edges share batches.

## Wrong guesses and bugs
- **A tenth of the budget was lost to a refund.** At 300 ms, leaves got 4 to 6 of a set's 8 gradients in the simulator, with 38 of 43 KB/s used. The first guess was the window, and
  using the mean of the edges' retransmission counts instead of their maximum changed not one number. In fact a frame prepays an acknowledgment. On an edge with a frame in every second step it was refunded
  in the next step, into a full bucket, and charged again a step later. Keeping the credit alone gave 8 of 8 on 299 of 300 edges.
- **A neighbor could delay a step.** The phase followed the edges' rates in both directions. Seed 63 made a buggy neighbor ask for other rates and back, and the check of P8 saw a gap of 0.55 s. The phase now only moves earlier.
- **Each reconfiguration ended all connection attempts.** Seed 432 held the repeated dials for 14 s, and the kernel's answers to them exceeded P7 by 61 bytes. Attempts now end only when a peer's entry changes.
- **The first ladder of rates** halved frames and batches together. In the simulator, with a tenth of 300 neighbors and of the budget, it chose a frame in 5 steps and left 16% of the budget unused, with 61% of the inputs fresh. Alternating the two gives 4 steps and 75%.
- **A hub's change of detectors stalled it,** with no connection closed. Of 1.08 s under the profiler, 0.49 computed the slots and 0.18 loaded 150 certificates four times.
  The slots are now computed on the history thread, and the certificates loaded only when they change.

## Accuracy
`experiments/shared_batches.patch` gives the backtest a live site's schedule, and with `HUB_RATES=1` puts every edge at a hub's rates. That is harder than a star, in which a leaf has one slow edge.
The run is PEMS08, contiguous, `--variants joint --span middle --updates-per-hour 72`, with one seed. The table has the change of the error against full rates, in percent.

| | 15 min | 30 min | 60 min |
|---|---|---|---|
| All detectors | -0.03 | -0.04 | -0.04 |
| Boundary detectors | -0.01 | 0.00 | -0.01 |
| The worst of the 4 sites | 0.00 | 0.02 | 0.05 |
| Feed outage | -0.15 | -0.15 | -0.18 |
| Congested | 0.03 | 0.09 | 0.12 |

Returned gradients add next to nothing today (slot-count.md), so this shows that reusing an embedding is harmless, and says little about the weight of 8. Measure again once gradients choose the pooling.

## The step
**The flat step was not achieved.** The loop is one path without branches on the role, a step with the same inputs encodes only tags, and a hub's pass is cheaper. But a small site gained almost nothing.
Two regions of 7 sites ran at the same time, and a site with 4 neighbors was timed for 64 steps, twice:

| CPU of the step thread, ms | Before version 6 | With it |
|---|---|---|
| All | 4.42, 4.58 | 4.33, 4.45 |
| Without the model and the store | 1.95, 1.97 | 1.90, 1.88 |

The codec, the rates and the per-slot checks cost about what the shorter paths save. The probe gained 0.9 ms by having none of those layers, and no error handling.

| CPU per step, ms | 6 neighbors | Hub: first working version | Hub: now |
|---|---|---|---|
| The model: update, embeddings and forecasts | 2.48 | 12.8 | 10.5 |
| Reading connections and frames | 0.56 | 7.4 | 5.3 |
| Sending, with the wake-up for the second half of the window | 0.42 | 6.9 | 4.2 |
| Quantizing and aligning rows | 0.32 | 1.0 | 1.0 |
| Admitting inputs, and publishing | 0.40 | 3.1 | 1.5 |
| Selecting messages, and the checkpoint | 0.23 | 1.5 | 1.4 |
| Saving | 0.43 | 1.1 | 0.8 |
| All | 5.04 | 34.1 | 25.2 |

The two hub columns ran at different times, and the model's row shows how much of the difference is the machine. The hub's changes were measured together: measuring only the connections that were
written to when the window reopens (455 calls of `TCP_INFO` a step before), one pass over the inputs' expiry instead of three, and a status that a changed embedding does not rebuild.

What is left to try, by expected gain:
1. Share training embeddings on all edges, and keep a gradient per step. That removes `encode_batch`, half of the quantization and a third of the messages: about 0.3 ms at a small site.
2. Read only the sockets that `epoll` reports. Half of a hub's reads find nothing.
3. At 300 ms, a hub's inputs expire between its steps, and each omission or return recomputes the blocks near that neighbor. That is probably most of the 11 ms between the two round trips.
