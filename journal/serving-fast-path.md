# The request path

## Problem
A hot site must reach 70% of nginx on one core while it trains, and half of that rate for
ever-changing detector subsets. Most sites of a large region are the opposite case: a few requests
per second on cold caches. Staleness must be checked for every response.

Everything here ran on a busy 32-core AMD EPYC (Zen 5) VM with 1-30% steal time; only alternating
runs are comparable. The code is in `experiments/serving/`. `site_designs.py` runs a real training
site with one decision reversed: `python -m journal.experiments.serving.compare_designs MEASUREMENT DESIGN...`.

## Roofline
`strace -c` shows one `read` and one `write` per request, and one `epoll_pwait` per 75 requests.
`perf` at saturation: kernel 73%, CPython 14%, uvloop 8%, libc 3%, training 2%. nginx needs 17-18 us
per request and the site 20 us. Removing all Python would gain about 16%, so the work stopped here.

## Library server or httptools
`compare_designs capacity`, thousands of requests/s. The libraries use the same cached encoder and
token check. The third round was cut short.

| Design | Whole site (wrk) | Subsets (open loop) | USS, MB |
|---|---|---|---|
| aiohttp, low-level server | 10.4, 10.3 | 10.5, 10.6 | 57 |
| uvicorn, bare ASGI | 12.1, 13.1 | 11.4, 12.5 | 49 |
| Own protocol, httptools parses every request | 23.4, 26.1, 31.2 | 24.0, 28.7, 27.4 | 46 |
| The same with the header block cache (shipped) | 39.4, 36.0, 43.9 | 41.5, 38.5, 37.0 | 46-48 |

The own protocol doubles the rate by itself, and the cache adds about half again. The price is that
flow control and limits are our code; see `serving-limits.md`.

## What to cache
`request_cost.py`: Python time per request without sockets, best of three alternating runs (the
worst were up to 70% higher).

| Cache key | Whole site | Random subsets | A unique header per request |
|---|---|---|---|
| The whole request (commit 85e7503) | 0.79 us | 9.97 us | 6.8 us |
| The bytes after the request line (shipped) | 0.95 us | 3.02 us | 5.6 us |
| The same, with flags precomputed per detector and one `join` | 0.92 us | 3.04 us | 7.2 us |

With whole requests as keys, subsets always missed and also evicted the useful entries. The third
variant gained nothing and was reverted. Subset responses are never cached, so memory does not depend
on the queries. Clients that send a request id or trace header get the uncached rate. The cache holds
only blocks that llhttp parsed and that carried a valid token, and a reload clears it. Lookups compare
a keyed SipHash first, so their time does not depend on a token's prefix.

## Cold sites: eager or on first request
`compare_designs cpu`: 20 requests/s, half of them subsets, 4 s per run.

| Design | Serving thread, us per request | Trainer thread, ms/s | Both, ms/s |
|---|---|---|---|
| nginx, fixed body | 288, 361 | | |
| Encode on first request (shipped) | 493, 458, 515 | 24.4, 22.2, 22.0 | 34.3, 31.4, 32.3 |
| Encode at publication, on the trainer thread | 416, 421, 417 | 23.9, 24.3, 23.3 | 32.2, 32.7, 31.6 |
| No header block cache | 635, 667 | 21.8, 21.9 | 34.5, 35.3 |
| uvicorn | 1057, 1042 | 23.8, 21.1 | 45.0, 41.9 |

The wrong guess was that a cold request costs a small multiple of a hot one. It costs over 20 times
as much on this VM, and nginx pays two thirds of that. Eager encoding moves the cost to the trainer,
and the total is equal within noise. It would also run for sites that nobody queries and needs
synchronization, so encoding stays on the first request. The API has no periodic timer.

Encoding a forecast costs 15 us warm and 185-308 us after evicting the caches (`cold_encoding.py`).
Two attempts to touch less code were within noise and were dropped: `%.2f` formatting instead of
NumPy rounding and orjson (84, 93, 112 against 68, 133, 128 us), and memoized timestamps (276, 221,
268 against 256, 259, 295 us).

## Benchmark mistakes
- Offering 1.5 times wrk's rate did not saturate the HTTPS servers, because wrk's rate includes its
  handshakes. The benchmark now prints the server core's idle time and offers 2.5 times. The plain
  HTTP figures in the docs were taken at 1.5 times, with 0% idle.
- The first overload probe sent 2,000 requests/s over 32 connections. One turn over 2,000 connections
  takes about 50 ms, so the probe overloaded its own pool and timed out. It now sends 1,000 over 256.
- Recovery measured by p99 alone gave 3.75 and 4.0 s under 13-16% steal. The benchmark now also
  prints the p99 before the overload and the recovery of the median. The p99 figure needs a quiet machine.
