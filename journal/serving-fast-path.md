# The request path

## Problem
A hot site must reach 70% of nginx on one core while it trains, and half of that rate for
ever-changing detector subsets. Most sites of a large region are the opposite case: a few requests
per second on cold caches. Staleness must be checked for every response.

Unless a section names Zen 4, it ran on a busy 32-core AMD EPYC (Zen 5) VM with 1-30% steal time; only alternating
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

## Where a cold request's time goes
In the 400-site region a request costs 115-130 us of CPU, against 15-20 us at a hot site. Four
regions of 12 sites on one Zen 4 core, at 600 requests/s each, reproduce that (the arrangement of
`cold_sites.py`). Three were patched to return a stored response after one stage. The figures are
the serving threads' CPU time, as medians of five simultaneous 5 s periods.

| Returns after | us per request | Stage | Share |
|---|---|---|---|
| Entering `data_received` | 103 | Wake-up, `read`, `write`, uvloop and one Python call | 69% |
| Matching the request | 120 | Parsing, authorization and bookkeeping | 11% |
| `get_forecast` | 133 | Staleness check, and recomputation after a late step | 9% |
| Encoding (shipped) | 149 | Encoding | 11% |

`perf` on the shipped variant: kernel 41%, CPython 40%, uvloop 7%, libc 7%, NumPy and orjson 4%.
It samples only 128 of the 149 us, and 73 of the first row's 103, in a later period. So all of the
API's code is a third of the cost, or under 1 of the region's 6 cores.

| Attempt | Without, us | With, us |
|---|---|---|
| No regular expression or query parser for common requests; new tags reuse the formatted values (c6599e4) | 136, 137, 148, 132, 126 | 130, 131, 141, 129, 123 |
| Bind `get_forecast` once, which removes a delegating call | 151, 154, 141, 152, 148 | 151, 151, 146, 154, 152 |
| Also bind `transport.write`, which removes another | the same | 151, 153, 144, 150, 151 |
| An epoll loop in Python (serving-event-loop.md) | 131, 129, 144, 127, 118 | 125, 128, 140, 127, 120 |

The first row's shortcut for `?detectors=` was later removed: it was a second query parser, and the
whole row had gained only 5 us.

The guess was 3 us per removed call; the gain was below the 2 us noise. Only fewer wake-ups would cut
much. Sleeping 1 ms after each batch was computed and not built: at Zipf 0.99 it removes 5,500 of
20,000 wake-ups per second, all at the busiest sites, where they are cheapest, and it adds latency.

## HTTPS
With the site and nginx saturating one Zen 4 core at the same time (`shared_core.py`), nginx needs
74-81% of the site's CPU time per request in seven runs. Of the site's 33 us, the kernel takes 16,
OpenSSL 8, CPython 5, libc 2 and uvloop 2; nginx's own code takes 2.5.

| Attempt | Without, us | With, us | |
|---|---|---|---|
| No slicing loops for small messages; TLS alone, warm, best of 200 | 4.72, 4.73, 4.77 | 3.98, 4.01, 3.99 | Kept |
| One pair of `MemoryBIO` buffers for all connections, which stays in the cache | 28.1, 41.6, 32.1, 37.5 | 27.2, 38.9, 30.7, 35.5 | No: OpenSSL does not document such sharing |
| Read 400 bytes instead of 16 KiB | 44.3, 31.2, 33.8 | 44.4, 30.7, 34.0 | No gain |
| The same, through the private `_sslobj` and with `get_forecast` bound | the same | 42.8, 29.8, 32.0 | No: private API |

## Benchmark mistakes
- The speed of one core of the Zen 4 VM changes by up to a factor of 2 within seconds. Consecutive
  3 s runs under wrk gave 53-97% of nginx over HTTPS. The open-loop runs now alternate every second.
- With 1 s runs the site seemed to equal nginx (95-106%). The generators started up to 0.2 s apart,
  which left the faster server idle. They now start together, and the benchmark doubles the offered
  rate until it exceeds the goodput by a quarter.
- Offering 1.5 times wrk's rate did not saturate the HTTPS servers, because wrk's rate includes its
  handshakes.
- The first overload probe sent 2,000 requests/s over 32 connections. One turn over 2,000 connections
  takes about 50 ms, so the probe overloaded its own pool and timed out. It now sends 1,000 over 256.
- Recovery measured by p99 alone gave 3.75 and 4.0 s under 13-16% steal. The benchmark now also
  prints the p99 before the overload and the recovery of the median. The p99 figure needs a quiet machine.
