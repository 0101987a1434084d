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
