# Review of wire format 6 and the step loop

All runs were on a busy machine, so only counts are stated. [wire-format-6.md](../wire-format-6.md) has the design.

## A joint forecast without an expiry (P4)
The reference load failed "neighbor tags are within 3 steps of real time" in three runs of three, a few seconds after each full minute. The tags were close to the
site's own step, so the whole forecast was old, and the server had not switched to its fallback.

The first suspects were the catch-up of steps, renewals and the server's cached responses. None was the cause. `RecordPublisher` took the forecast, built the status,
and then asked the engine's publisher for the expiry. Building the status asks for the forecast again, at a later time. If the worker had been descheduled past the expiry,
that call replaced the forecast by the local-only one, which never expires. The joint forecast was then published with that expiry, and served until the next publication.
A minute's readings both rebuild the status and starve the workers. Release 0.6.0 read the expiry before the status, and the simulator has no `RecordPublisher`.

Restoring that order would have left the trap. `refresh_publication` now returns one immutable object, which gives the forecast, its inputs, its expiry and its fallback.
The archive had the same fault: it could pair a forecast with the fallback of a later origin.

| `reference_load --https --sites 60 --rate 3000 --duration 130`, all sites on one shared CPU; one run each | Before | After |
|---|---|---|
| Violations in 390,000 responses | 347 | 0 |
| Saved updates of the slowest site | 40% | 47% |

## Empty frames displaced training
With a frame in 3 or more steps, a gradient may need an extra frame. That frame was planned as live traffic, and the gradient afterward as training traffic.
If the gradient did not fit, the frame left without it, and the batch's next use tried again. Each failure so took 175 bytes from the other edges.
The extra frame is now a part of the gradient's cost, and both leave or neither does.

| Simulated star of 30 at a tenth of the budget, round trip 100 ms, 192 s; 16 gradients are due | Before | After |
|---|---|---|
| Gradients at the worst leaf; mean | 9; 13.0 | 14; 15.7 |
| Gradients from the worst leaf, at the hub | 13 | 16 |
| Messages that expired in the hub's outbox | 391 | 99 |
| Fresh inputs at the leaves, which the empty frames had renewed | 76% | 74% |

On real processes (`hub_edges DIR 100 --neighbors 300 --duration 100`, one run each), the leaves went from 3.5 batches a minute to 4.7, and the worst from 1.9 to 3.8, of 5.
Their fresh inputs fell from 68% to 64%. The worst leaf's share went from 28% to 11%, but the benchmark has only about 16 samples of each leaf.

The same waste left one edge of `test_every_edge_of_a_degree_25_hub_trains[5000]` without any gradient. The bound of `test_hub_beyond_its_limit_serves_all_edges_alike_and_warns`
had been loosened to admit it, and again demands 2 or 3 batches of a set on every edge.

## Checked without a finding
- **Overlapping groups.** `tests/engine/test_group_changes.py` judges the decoded frames of a real model across three changes of its groups, with and without shared batches.
  It fails if the ledger withholds one interval less. The rule is about origins: a live embedding also depends on the preceding hours, which the former group's embeddings covered.
  What that reveals was not measured.
- **Real processes.** A star of 10 at the minimum budget, with a hub of three replicas, was created and run by 0.6.0 and then upgraded. Its trainer was killed, the hub and a leaf with one group
  replaced a detector, and all sites joined the manifest one by one. No response violated P4 or P5, and no audited gradient was repeated. Each edge had at least 15 gradients in 64 s.
  The leaf with one group was omitted from its own join until the hub's, as docs/edges.md says.
- **Random faults beyond the limit.** Of 24 schedules on a star of 20 at the minimum budget, one exceeded P7's limit for 1 s by 3%. The hub restarted while the network held its packets, which is the known issue SV14.
- **A probe of 10 s** in the reference load was not reproduced without starving the workers: 250 probes at 10 sites took at most 0.63 s.
- **The planted defects of P7** had been raised from twice the budget to four times. Twice is caught on a star of 8, so they are back at that.
