# Replicas: what is sent, and how it scales

## What a step sends

`experiments/replicated_payloads.py`: 240 steps of a 50-detector site, per step and follower, without TLS. The step
itself took 2.0 ms of CPU.

| Checkpoint | KB | Trainer, ms | Follower, ms |
|---|---|---|---|
| Whole | 354 | 0 | 0 |
| **Only the arrays that changed** | 133 | 0.02 | 0 |
| Those arrays, XORed with their last version and deflated | 67 | 2.2 | 0.9 |

Halving 0.27 MB/s on the operator's own network is not worth doubling the step's CPU time. The choice lives in the
connection and in the log store, so the protocol knows only whole checkpoints, and a new connection needs no base.

| What a follower serves from | KB | Trainer, ms | Follower, ms |
|---|---|---|---|
| **The trainer's forecast and its local-only fallback** | 9.6 | 0.14 | 0.08 on the first request, else 0 |
| The weights, with its own forward pass | 0 more than the embeddings | 0 | 2.8 |

The second row is an upper bound: the experiment loads the state on every step, and a follower that kept the
model's caches would pay that only when the serving weights or the readings change. It would still lose on
correctness: two replicas that have applied different readings would give different values under one step tag, and
each would need the neighbors' embeddings. What forecasts cost instead: when one neighbor's input expires, a follower
falls back to local-only rather than to partial, until the trainer's next publication. The trainer publishes that
50 ms early, so it matters only while the trainer is gone.

## One site on 1, 3 and 8 machines

One-core machines, HTTPS, 24 generator machines, half whole-site requests, every response checked; before the new
model. Saturation: 12,000 requests/s per replica offered for 3 s with a 20 s timeout, divided by the time until the
last answer. The configurations alternated, three rounds, with no error and no step out of order.

| Machines | Requests/s | Mean | Ratio |
|---|---|---|---|
| 1, on each of three machines | 3,647-4,445; 4,553-5,066; 4,114-4,386 | 4,354 | |
| 3, on two sets | 12,467-13,618; 12,147-13,285 | 12,879 | 2.96 |
| 8 | 30,003-32,507 | 31,531 | 7.24 |

Against the fastest single machine the ratios are 2.65 and 6.49. At saturation the serving thread had about 20% of its
core; the machines' user-space network and steal time had the rest.

| p99 in ms, 5 s each, at requests/s per replica | 1,000 | 2,000 | 3,000 | 4,000 |
|---|---|---|---|---|
| 1 machine (three) | 7, 7, 12 | 26, 38, 48 | 42, 90, 62 | 75, 267, 142 |
| 3 machines (two sets) | 8, 7 | 12, 27 | 51, 74 | 72, 107 |
| 8 machines | 15 | 110 | 242 | 228 |

Eight replicas have a worse tail at the same load per machine. The likely cause is the switch, which waits for the
slowest of seven followers; that was not isolated.

## 400 sites on 100 machines

One-core machines, HTTPS, 40 generator machines, 4,000 connections, at 47c2e49. The busiest site had 8 replicas, the
next 5, and the next 18 had 3. Placement was `region create`'s even stride, which knows nothing of load. nginx served
whole-site responses under uniform load on the same machines. In run order:

| Run | s | Feed | Errors | p99, ms |
|---|---|---|---|---|
| nginx, 20,000 | 20 | | 0 | 12.7 |
| No replicas, 20,000 Zipf | 20 | no | 0 | 60.5 |
| No replicas, 20,000 uniform | 20 | no | 0 | 10.8 |
| Replicas, 20,000 Zipf | 20 | no | 0 | 11.7 |
| nginx | 20 | | 0 | 9.4 |
| Replicas, 30,000 | 20 | no | 0 | 18.4 |
| Replicas, 50,000 | 20 | no | 0 | 83.0 |
| Replicas, 20,000 | 20 | no | 0 | 12.9 |
| nginx | 20 | | 0 | 11.5 |
| Replicas, 20,000 | 20 | no | 0 | 11.9 |
| Replicas, 20,000 | 60 | yes | 0 | 11.5 |
| nginx | 20 | | 0 | 9.2 |
| Replicas, 50,000 | 30 | yes | 0 | 46.8 |
| Replicas, 20,000; 10 machines cut off and powered down after 26 s; the 364 sites with a majority | 60 | yes | 0 of 1,158,816 | 13.7 |

The first runs had no feed by mistake: the feeder's inventory named certificates under another path. Update rates and
gradients were not recorded. No answer was wrong, and no trainer lost its lease without a fault, also at 50,000.

- At 20,000 the ratios to the adjacent nginx run are 1.24, 1.13, 1.04 and 1.24: within the target of 1.25, narrowly.
- **The power loss misses it:** 1.28 times nginx's mean. It took four trainers, among them those of the two busiest
  sites, and hit 12 replicated sites with 41% of the traffic. p99 was 10.8 ms before, and 11.7 ms from 3 s after. In
  between, a request to a silent machine waits 250 ms for its retry, and followers hold requests during an election.
- **50,000 requests/s within that p99 is missed.** The limit lies between 20,000 and 30,000. The worst machine was 94%
  busy, with 17% for its two busiest serving threads and most of the rest for the user-space network and steal time.
  The unreplicated sites alone had a p99 of 28 ms. Not tried: more replicas, placement by load, and nginx at that rate.

## An idle follower

`benchmarks.replica_costs`, on a machine with a load average of 20 to 50, in ms of CPU per second:

| | Trainer | Followers | No replicas | Follower / trainer |
|---|---|---|---|---|
| The old model | 17.9 | 5.8, 6.2 | 10.5 | 0.34 |
| The new model: twice the bytes | 22.0 | 7.4, 8.0 | 11.0 | 0.35 |
| About 10 LMDB calls per step instead of cursor scans; one heartbeat per step; a 10 s file scan | 21.3 | 7.4, 7.7 | 10.5 | 0.35 |
| A protocol instead of streams; a 5 s poll of the readings | 24.5 | 8.3, 8.4 | 12.3 | 0.34 |

The target of a third is missed narrowly, and neither change gained more than the noise. A follower wakes about 40
times a second, half of them around its two durable writes, and the new model's step is itself only 2 ms. After the
third row the kernel counted 750 KB/s of writes instead of 450; the cause was not found.

## Logging steps as deltas

The log store wrote each array that had changed, and the online member's 129 KB of weights change in every update. The kernel
counted 2.2 to 2.7 times the bytes that LMDB wrote (409 KB for 152 KB per step, and 175 for 79), probably because it dirties whole
large pages. That would also explain the 750 KB/s above. The store now keeps chains of up to 48 deltas, from the coder that the
connections use.

| Per replica, one run each on a busy machine | Written, KB/s | A follower's CPU time, ms/s |
|---|---|---|
| Changed arrays | 719 | 7.4, 7.7 |
| Deltas | 289 | 7.2, 8.0 |
