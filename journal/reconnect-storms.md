# Bounded iterations, and clients that reconnect together

Figures are from five vCPUs of a busy Zen 5 VM, whose speed changed by a factor of 2 between equal runs. "Before" is a649edff. A handshake cost 0.4 to 0.7 ms.
**Need** is connections x that cost / cores. *Single* clients have one connection each, and open it for a request (`overload/load_client.cpp`). *Pools* are those of `benchmarks.busy_site.stall`.

## Problem
A hub whose clients had timed out together completed 35 of 1,179 attempts a second. A replica with `--servers 1` lost its lease to a flood alone.

Timers around the server's callbacks gave this for 12,000 single clients and 12,000 requests/s on one core, after a pause of 3 s:

| Before, share of the CPU time | |
|---|---|
| Requests of the few hundred connected clients, which take over the whole load | 50% |
| Accepting and closing 3,700 attempts a second that time out, at 35 to 45 µs each | 20% |
| 250 handshakes a second | 25% |

Closing the 12,000 old connections takes another 0.6 to 1 s. Answers to departed clients and unfinished handshakes were under 3%. So there are three causes:

1. **An iteration answered every ready connection.** A lease, a post and a new connection each need several iterations, and one took up to a second.
2. **The kernel's queue is in arrival order.** With 128 accepted per iteration on a sixth of a core, each client was 2 s old when it was accepted, and 70% of the handshakes were for clients that left before the answer.
   That is why no order of the server's own queue had helped.
3. **Requests came first.** Recovery then takes need / (1 - load - waste), however the work is ordered.

## Design
- `http/request_queue.py`: after 16 ms of answers, an iteration only reads and queues forecast requests. Later iterations answer 4 ms each. Tokens take turns, and a client that has left gets no answer.
  Posts, health checks and a connection's first request skip the queue. Ended connections are closed 32 at a time.
- `http/listener.py` accepts up to 512 clients in an iteration, and keeps as many as its descriptors allow. If that is still too slow for a second, it shortens the backlog, and the kernel drops the excess.
- Hosts that have posted get every other handshake.
- `http/handshake_policy.py` gives handshakes most of the time only once 1,650 new connections in a row have sent a request at once, which shows single clients. Requests may then wait 1.25 s. Otherwise they come first.
- A replica answers the newest request first while the oldest is 0.1 to 1 s old, because its clients repeat a request elsewhere after 0.25 s. Its gain by itself was not measured.

## Results
| | Before | After |
|---|---|---|
| Trainer with `--servers 1`, 12,000 clients, 60,000 requests/s for 10 s: new epochs | 1, 2, 1 | 0, 0, 0 |
| Failed posts on new connections; the slowest post | 2, 13, 4; 9.5 to 11 s | 0; 0.29 to 0.36 s |
| One saturated core, 2,400 clients: the slowest post on a new connection | 1.96 s | 0.38 s |
| The same: answers per second (one run side by side) | 26,700 | 21,500 |
| One core, 12,000 single clients, 10,000 requests/s, need 5 s: last failure after the pause | 11, 15 s | 13, 10 s |
| The slowest post meanwhile | 1.7, 2.6 s | 1.3, 1.2 s |
| Two cores, 15,000 single clients, 15,000 requests/s, need 3.6 s | 7 s | 8 s |
| A sixth of a core at 85% load, 2,500 single clients, need 10 s | 32 s | 30 s |
| The slowest post meanwhile; most failed in both, since the worker was starved too | 18.8 s | 6.1 s |
| `overload/measure/reconnect_after_pause.py`: last failure after the pause | 12, 12 s, at 55 and 58% load | 18, 13 s, at 66 and 63% |
| Two cores, 12,000 clients in pools of 2, need 3 to 4 s: failed requests; the last | 5; 1.9 s | 245; 2.4 s |
| Three replicas on one core, pools of 16, 4,000 requests/s: failed requests; the last | 599; 1.4 s | 390; 1.1 s |

**The leases and the posts are fixed, but single clients recover hardly sooner than before:** in 2 to 2.4 times the need at 45% load, and 3 times at 85%. The CPU is busy with useful work throughout.
Twice the need would take turning away requests of connected clients from the first second on. A queued request also costs up to a quarter more, because its connection is cold twice.

`site update` at a hub of 20,000 detectors, with 12,000 clients and 10,000 requests/s on three cores, gave a p99 of 30 ms in its worst second. At three replicas of 10,000 detectors on four cores it was 84 ms.
Neither had a failure or an election, so [the deferred reads](large-reloads.md) needed no change.

Below saturation, a request costs 2 to 4% more: 0.28 and 0.27 cores against 0.27 and 0.26, with both sites on one core.

## Behind HAProxy
With 1,800 clients, `deploy/haproxy.cfg` answered almost none of 5,000 requests/s, without any pause. HAProxy keeps no idle connection to a server once a quarter of its descriptors are in use,
so each request took a handshake, and the replicas used a whole core. With `tune.pool-high-fd-ratio 90`, all were answered. After a pause of 3 s, 98 further requests failed, all in the first second,
and there was one election. A flood of 80,000 requests/s got 9,000 answers a second, with no election or failed post.

## What failed
| Attempt | Result |
|---|---|
| 8 handshakes and 4 ms of requests in each iteration (00addd41) | Slower than before: 18 and 24 s against 13 and 20. Discarding attempts and reading requests took the rest of the iteration. |
| Handshakes first whenever 256 clients wait (111cb532) | Single clients on two cores: 8 s against 12. But pools failed 136,000 requests against 698 at replicas, and 53,000 against 18,500 at one site. They need few of their connections, and delayed requests were repeated. |
| The same, once half of 512 first requests are prompt | Pools with a backlog look like single clients, and the priority then keeps up that backlog: 58,000 failures. |
| Choosing among the newer half of a host's clients | Pools without a connection starved, as in [the first design](serving-overload.md). |
| Accepting 512 clients in a throttled iteration too | Requests got a third of the time, so a flood that had once reached the timeout fell from 6,600 to 1,500 answers a second. |

Not built: a second epoll set that queues connections without reading them, which would remove the added cost; and a socket filter that drops all but the feeds' SYNs.
