# The HTTPS path

## Problem
On one-core machines, 0.3.0 (5a15989) had a p99 of 83-221 ms over HTTPS against nginx's 12, and busy hubs
failed new connections. Targets: p99 within 1.25 times nginx's with at most 0.01% errors; no more errors than
nginx at a hub; at most 1.1 times nginx's CPU per handshake and per response. **The hub target is met,
the handshake target only against nginx with the host's groups, and the others are missed.**

Local figures are from a busy 32-core AMD EPYC VM with OpenSSL 3.0. Servers under comparison share one core at
the same time, so only ratios hold. The hosts' OpenSSL configuration makes clients offer P-384 first, and it
stayed in effect. "nginx" has the host's groups; "tuned nginx" has `ssl_ecdh_curve X25519:prime256v1`.

## Roofline
| Server side, in memory, best of 500 | Full, us | Resumed, us |
|---|---|---|
| X25519; without a ticket | 224; 211 | 197 |
| P-256 | 286 | 254 |
| P-384 | 2,123 | 2,037 |
| P-384 offered, X25519 after a HelloRetryRequest | 254 | 240 |

| `strace -c` and a private loopback | 0.3.0 | Now | nginx | Tuned nginx |
|---|---|---|---|---|
| Packets per connection with one request, both ways | 16.3 | 16.2 | 18.3 | 20.0 |
| System calls for it | 31 | 29 | 30 | 29 |
| Packets per response on an idle connection | 3 | 3 | 3 | 3 |
| System calls for it | 3 | 3 | 4 | 4 |

A response is at the floor in packets and calls; the third packet is the client's acknowledgment. With cold
caches a new connection costs 1.0-1.3 ms even in nginx, five times its warm cryptography. By `perf`, a site's
response is 60% kernel, 22% OpenSSL and libc, and 18% CPython and uvloop; its new connection 22, 53 and 24%.

## What each change gained
| Change | Without | With |
|---|---|---|
| Ask for X25519 if the client offers P-384 or P-521, us per connection | 4,877, 4,639, 3,639 | 2,009, 1,798, 1,536 |
| Delayed acknowledgment of the ClientHello, packets | 17.1 | 16.2 |
| `Date`, `ETag` and the new formats (a loss), CPU per response over nginx's | 1.13 | 1.23 |
| Reuse the last whole-site response | 1.23 | 1.15 |
| TLS calls in the connection itself | 1.15 | 1.11 |
| A template for subsets, CPU over 0.3.0's, plain HTTP | 1.07 | 1.03 |
| One timer for all transfers; the ticket shares a response's packet | | not measured separately |

The ratios are means of 10 to 14 rounds with a fixed forecast, with a standard error of 0.01-0.02. With an ETag
hashed for each subset, the subset ratio was 1.12-1.15. A wrong guess was that 0.5 us of warm Python costs
0.5 us: between system calls it costs about 4.

The HelloRetryRequest exposed a fault: at the memory limit, every handshake in progress was aborted before any
authenticated slow reader (`hot_site --https memory`). Transfers of up to 4 KiB now go last.

## Admitting handshakes
*Hub*: half a core, 1,500 requests/s, a fifth on new connections. *Pools*: a sixth of a core, 3,000 requests/s
while 30 clients open 1,800 connections. Both have a 2 s timeout.

| Handshakes per loop iteration | Hub, p99 in ms | Pools, errors in % |
|---|---|---|
| 1, and 1 per 256 responses (0.3.0) | 700, 667, 732, 1,226 | 4.9, 2.4, 0 |
| 1 per response (133d0e2) | 271, 564, 389, 257 | 36, 41, 40 |
| As 0.3.0, and 1 per served connection that closed (kept) | 408, 586, 277, 654 | 1.6, 1.4, 0.03 |
| The same in arrival order | 231, 457, 142, 1,634 | 26, 17, 0 |

One per response looked obviously right, and let a filling pool starve the established clients. The last row is
why the hand-written queue stays. The other hand-written parts have their gains in serving-fast-path.md (own
protocol, header cache), serving-limits.md (batched accepts, memory buffers) and serving-overload.md.

## Rejected
Bare servers (`experiments/serving/socket_designs.py`) bound what another socket layer could gain. Tuned nginx is 1.

| Sockets | Response | New connection |
|---|---|---|
| uvloop transports (kept) | 1.00 | 1.16-1.21 |
| uvloop's own accept, without our queue | | 1.12 |
| `add_reader` | 0.99 | 1.15 |
| An epoll set inside uvloop | 1.02 | 1.09-1.11 |
| An epoll loop alone | 0.98 | 1.02-1.10 |

- **Another socket layer** gains nothing per response and at most 15% per connection, which would not reach 1.1
  once limits and routing are added. `TCP_DEFER_ACCEPT` gained nothing.
- **No tickets** saves 5% of a connection; resumption saves 12% of the cryptography and the client's verification.
- **Holding the ticket** for the first response would save a packet, but stall clients that use Nagle's algorithm
  for 40 ms. Not built.
- **Kernel TLS**: these kernels lack it (`tcp_available_ulp`), and it needs OpenSSL to own the socket. Not built.
- **Our own record layer** over an AEAD library might reach nginx. We will not maintain one. Not built.
- **Sleeping 2 ms between batches** (`experiments/serving/coalescing.py`), and a **GIL switch interval** of 0.5 ms,
  on 10 one-core machines: p99 163 and 352 ms, and 421 and 763, against 360 and 183. CPU time did not change.

## Results
`benchmarks.hot_site --https cost`, a training site, three runs each, not alternated (nginx is the common reference):

| CPU over that of | 0.3.0 | Now |
|---|---|---|
| nginx, per response | 1.37, 1.32, 1.34 | 1.24, 1.23, 1.22 |
| nginx, per new connection | 1.10, 1.18, 1.17 | 0.45, 0.42, 0.45 |
| Tuned nginx, per new connection | 4.2, 4.2, 4.2 | 1.52, 1.52, 1.53 |

With the subset template, the last column was 1.20, 1.20, 1.28; 0.50, 0.54, 0.42; and 1.53, 1.52, 1.37.

c7eb382 on one-core machines, alternated. nginx ran as one process per machine, with no site beside it.

| Hub of degree 25 beside 3 sites, 1,500 requests/s for 15 s | Errors, % | p99, ms |
|---|---|---|
| 0.3.0 | 1.9, 2.1, 1.7 | 1,824, 1,824, 1,753 |
| Now | 0, 0, 0 | 968, 1,007, 949 |
| nginx | 1.7, 1.5, 1.7 | 1,652, 1,860, 1,788 |
| Tuned nginx | 0, 0, 0 | 691, 651, 438 |

400 sites on 100 machines: 20,000 Zipf requests/s for whole sites for 34 s, 20,000 connections, 2% new ones, and
20,000 more requests in the minute's first 4 s. Three machines are left out of every row, because nginx was
started there without its servers. No response failed a check.

| | Errors, % | p99, ms | p99 without the two busiest machines |
|---|---|---|---|
| 0.3.0 | 0.81, 0.11, 0.11 | 2,454, 987, 968 | 44, 37, 31 |
| Now | 1.34, 0.12, 0.07 | 2,710, 842, 1,824 | 25, 23, 22 |
| nginx | 0.19, 0.18, 0.23 | 352, 397, 503 | 22, 21, 21 |
| Tuned nginx | 0.21, 0.14, 0.10 | 278, 438, 346 | 16, 17, 15 |

The busiest machine was saturated under every server, so this load is harder than the one that gave nginx 12 ms,
and **there the result is no better than 0.3.0**. Steal took 30% of its core and the network tunnel 44%. The hot
site took 17-18% (0.3.0: 19-20, nginx: 18-23), and the three other sites and four trainers 11-14% more, which
nginx does not pay. In the first "Now" run, the previous run's nginx still took 15%; the cause was not established.
On 10 machines whose busiest had 17% idle time, one run each gave 35 ms against nginx's 21 and tuned nginx's 15:
four cold processes took 28% of that core, and one nginx 13-21%.

What is left is outside the request path: the trainers' CPU time did not fall on the saturated machine, and a hot
site can have replicas.
