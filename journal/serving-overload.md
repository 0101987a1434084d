# Overload and reconnecting clients

[Bounded iterations](reconnect-storms.md) have since replaced `IterationLimiter` and the rate of handshakes.

## Problem
At three times its capacity a site must keep its goodput and half its training rate, and recover
within 2 s. On real machines, a CPU-starved site with about 1,800 TLS clients answered almost
nothing. Recovery by p99 had taken 2 to over 4 s.

Figures are from a shared 32-core AMD EPYC (Zen 4) VM, in alternating runs.

## The handshake queue
`benchmarks.hot_site --https connect` reproduces the collapse: 30 clients open 1,800 connections
while they send 3,000 requests/s with a 2 s timeout, and the site gets a sixth of a core. A
handshake costs about 4 ms of CPU, so the queue is longer than the timeout. In arrival order, each
handshake finishes just after its client has closed the connection and opened another.

| Order of handshakes | Goodput over the first 20 s, requests/s |
|---|---|
| Arrival order (c6599e4) | 20, 9, 6 |
| Newest first (58dcc57) | two runs aborted, 1,757 |
| Random, a quarter oldest first (a332899, shipped) | 1,690, 1,338, 2,359 |

Newest first is the usual remedy for an overloaded queue, and it was wrong here. It gives whole
connection pools to a few clients and nothing to the rest: the two runs aborted because the
benchmark's own status request got no handshake in 20 s. Both queues also skip clients that have
disconnected, take hosts in turn, and start one handshake per loop iteration plus one per 256
responses. Those three rules were not measured separately.

## The cost of a handshake
We took it for 1 ms, because `churn` answered 750 requests/s. It saturates the core at about 200:
without an idle connection to replace, the generator reuses one. `perf` showed 67% of the time in
generic elliptic curve code. This VM's OpenSSL configuration makes clients offer P-384 first, and a
server accepts the client's offer. In memory, the server's side takes 3.4, 3.0 and 4.5 ms with
P-384, and 0.36, 0.48 and 0.49 ms with X25519. The configuration was left in effect for every
measurement. Python 3.11 can restrict a server to one curve only, which would refuse some clients.

At one handshake per 256 responses, P-384 takes about a third of a saturated site's CPU. That is
the main cost of reconnecting clients. Their number matters little: with 480 reconnecting at a time
(`overload --connections 6000 --clients 30`), goodput was 16.5, 17.0 and 17.5 thousand requests/s,
and with 2,400 (`--clients 150`) it was 15.1, 15.9 and 17.3.

## Bounded loop iterations
While 1,024 sockets are ready, libuv polls up to 48 times before it runs a callback, and a new
connection or a POST needs several callbacks in sequence. `IterationLimiter` pauses connections
after 0.2 s until libuv's batch is no longer full. `compare_designs overload shipped unbounded`:

| | Goodput, 1,000 requests/s | Connect and POST, s |
|---|---|---|
| Unbounded | 51, 53, 51 | 3.6, 3.4, 2.9 |
| Bounded (shipped) | 47, 46, 39 | 0.95, 0.91, 1.05 |

The limit costs 8-22% of the goodput, and only above 1,024 busy connections. `perf` puts about 3%
in `epoll_ctl`. It stays because a feed's readings, token revocation and the job timeout all wait
for callbacks. Applying it only while a connection or job is pending was considered and not built:
reloads and pipelined requests would still starve. serving-event-loop.md has a design without this cost.

## A recovering site's 503
Each 503 built the full status twice, so a restarted site spent its CPU on refusing requests. The
response is now reused for 0.25 s, and only while there is no forecast. Under wrk, a site with an
empty disk answered 9,700, 5,800 and 6,500 requests/s before, and 28,600, 36,500 and 23,800 after.

## Defects that a review of these changes found
- The 1 s grace period of a new connection began at `accept`. At the connection limit, a client that
  had waited longer in the queue was the first to be evicted, right after its handshake. The period
  now begins when the client leaves the queue.
- Each queued POST waited for an idle CPU by itself (pacing.md). The waits added up to the 6 s
  window, which exceeds the 5 s job timeout, so concurrent POSTs could get a 503 from a healthy
  site. Requests that queue during one deferral now share it.
- `/readyz` and requests with unique headers bypassed the cached 503.

## Recovery
The earlier 2 to over 4 s was most likely noise: that machine's p99 was near 10 ms without any
overload. With a p99 below 2 ms before the overload, every run on reserved cores recovered in 1.25
to 1.75 s, with bounded or unbounded iterations. The site holds at most one request per connection,
so it has no backlog of its own. The clients' queues take about 1 s to expire, which is the lower
bound of this figure.

## Benchmark mistakes
- Five seconds did not suffice to open 2,000 TLS connections, so handshakes ran during the overload
  and took about 16% of the CPU. Goodput was 40-54% of the capacity in those runs. The clients now
  get 10 s, and reconnecting clients are a separate case.
- On cores that other jobs saturated, 2,400 reconnecting clients got only 740 to 1,040 responses/s,
  and the separate client had errors in three of four runs. In the run that recorded it, the site
  received 8-9% of a core during the overload, and recovery by p99 took 4 s or more.
- The capacity was measured once, minutes before the overloads. It is now measured before each.
