# Clients that fail over

## Problem

Replicas help only if clients leave a dead or paused one within a fraction of the 2 s deadline, and a
repeated POST must not overwrite a later correction.

## The Python client

| Decision | Chosen | Alternative |
|---|---|---|
| HTTP library | `http.client`, with one small thread pool per replica | urllib3 or httpx would be a dependency of every site, and their retries are sequential. Not built. |
| A silent replica | After 0.25 s, also ask the next one; the first answer wins | Close the attempt after 0.25 s; measured below |
| Choice of replica | Fewest unanswered requests; one that failed comes last for 1 s | Round robin sends a third of the requests to a paused replica. Not built. |
| 401 and certificate errors | Raised once a majority of the URLs gives them | Raising at once fails on a replica that has not received a new token yet. |
| Types | The server's own structs | Copies would drift. The cost is an import of 0.8 s on a busy machine. |

A call costs 262 to 347 us of CPU over HTTPS, against 143 to 211 us for a bare `http.client` connection
with `json.loads` (three alternating runs of 1,000 whole-site requests). The difference is mostly the
hand-over to a worker thread. One process sends about 2,000 requests/s.

`python -m journal.experiments.client_failover DIR` pauses or kills the trainer of three replicas at 500
requests/s. The machine was oversubscribed (load 35 to 55 on 32 cores), so the times are noisy.

| Three runs each | Errors | Slowest request, ms | Connections opened |
|---|---|---|---|
| Pause, hedged | 0 | 295, 257, 332 | 28, 27, 26 |
| Pause, closing | 0 | 295, 301, 257 | 30, 34, 29 |
| Kill, hedged | 0 | 748, 524, 211 | 26, 48, 23 |
| Kill, closing | 0 | 295, 614, 691 | 26, 28, 27 |

The guess that closing would cause a burst of TLS handshakes was wrong: the limit of 8 connections per
replica already bounds them. Hedging stays for another reason. With closing, a request that takes over
0.25 s on every replica (a deferred POST, an archive query) never succeeds, and a longer timeout for
those makes a POST to a paused replica miss the deadline.

## HAProxy

The same experiment, with the load generator and no retries of its own: 4,000 requests per run.

| Configuration | Pause: errors; slowest, ms | Kill: errors; slowest, ms |
|---|---|---|
| 100 connections per replica | 0, 0, **2**; 534, 638, 1,860 | 0; 748, 1,112, 1,180 |
| 8 connections | 0; 513, 614, 524 | **50**, 0, **37**; 257, 176, 949 |
| And a refused connection marks the replica as down | 0; 513, 614, 590 | 0; 147, 136, 83 |
| And `/readyz` instead of `/healthz` (chosen) | 0; 602, 524, 534 | 0; 352, 95, 94 |

The errors with 8 connections were 503s while the other two replicas held their requests: the dead one
was then the only one below its limit, and got every retry. A replica that answers 503 would attract
them likewise, hence `/readyz`. The first version of the experiment showed no cost of a pause at all,
because its timer fired before the generator had started.
