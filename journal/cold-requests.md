# The cost of a request in a cold server

## Problem
The servers of the reference load used 1.8-2.1 cores, and the target is 1.25 times 400 nginx processes.
**At 48 sites the ratio fell from 1.40-1.43 to 1.25-1.36, which is still a miss.**

Figures are from `experiments/serving/compare_servers.py`: three regions of 48 sites and 48 nginx processes, at
2,400 requests/s each, at the same time on four cores of a busy VM.

## Profile and roofline
| us per request | |
|---|---|
| nginx | 74-77 |
| The server, writing a stored response with `os.write` (the roofline) | 76-79 |
| The same with `transport.write` | 80-85 |
| The whole server, with the timers of the next table | 117-125 |

| Time in `Head.answer_request`, before the change | Share of requests, % | us each | us per request |
|---|---|---|---|
| Whole site | 47.5 | 6 | 2.9 |
| Subset | 45.7 | 36 | 16.3 |
| First request after a step | 4.4 | 121 | 5.3 |
| General path, which a flagged detector took | 1.8 | 183 | 3.2 |
| First request after new values, or after the start | 0.6 | 602 | 3.9 |

The guess that the refresh after a step matters as much as the hits was wrong: subsets were the largest item.

## Options
`cold_subsets.py` times a function just after a sleep. An empty method takes 3.8 us.

| Subset | us |
|---|---|
| `removesuffix`, `split`, `dict.fromkeys`, `map`, `join` and `%` | 28.2 |
| Slices, `split`, a substring test and `%` | 29.2 |
| Slices, `split`, `pop`, concatenation and a table of lengths (kept) | 21.1 |
| Only `partition` and concatenation, whose test for repeated ids is not exact | 19.6-20.1 |

| Four simultaneous runs | us per request |
|---|---|
| Before | 139, 132, 132, 131 |
| `os.write`, subsets by operators, and one flagged detector on the cached path | 130, 124, 122, 123 |
| Also the table of lengths, and a scheduler slice of 20 ms | 125, 117, 118, 117 |
| nginx | 97, 94, 92, 93 |

The slice by itself: 117-124 us with 0.1 ms, 117-124 with 2 ms, and 115-120 with 20 ms. With 5 ms in all regions the ratio
was about 1.28 against 1.31. It was not shipped, because the machine was too busy to show its effect on a p99 of 1 ms.
A small per-step record with tags that the worker renders was estimated to gain 2.5 us, and was not built.

## HTTPS
Both targets of 1.1 times tuned nginx are missed: 1.23-1.32 per response, and 1.40-1.48 per new connection. The first is
above the 1.16-1.20 measured earlier. An alternating comparison with the old code timed out, so a regression is not excluded.

| `perf` samples at equal rates | Kernel | OpenSSL | libc | CPython and uvloop, or nginx |
|---|---|---|---|---|
| Responses: site | 961 | 298 | 134 | 384 |
| Responses: tuned nginx | 898 | 344 | 108 | 197 |
| New connections: site | 183 | 251 | 63 | 165 |
| New connections: tuned nginx | 171 | 264 | 71 | 17 |

The first three columns are the roofline, and are equal within 3%. The difference is the interpreter.

## The tail of a large replicated site
`benchmarks.heavy_clients none` has a p99 of 12.7 and 14.0 ms with three replicas, and 3.0 ms with one. The slowest 2% of the
requests come in groups about 0.5 s apart. Of the `perf` samples during them, 81% are in the server's event loop and 15% in another
of its threads, led by zstd, `memmove`, `memcmp`, page faults and TLS. Each link runs its own `PartsCoder` on the loop.
Encoding a step once for all followers, outside the loop, is untried. 1,000 streams miss 10 ms without replicas too (15 ms).

## One-core machines
serving-figures-before-0.7.0.md has the alternating runs: no errors for either server. The test is smaller than the one that
showed the problem (8 machines, not 100), and nginx ran beside the training sites. The generator sent 63-91% of its requests over
1 ms late, and the medians of both servers are alike, so its machine probably limited the load. Three earlier runs of the sites alone had
no errors at the hub, and 689 of 32,181, 0 and 0 with aligned polls. The cause of the first was not established.

## A second attempt, over HTTPS, with a target of 1.05
**It failed: the ratio is 1.24-1.30, against 1.25-1.34 for the code before it.** All figures are from regions of 32 sites at 1,600 requests/s each, which ran at
the same time as nginx on a machine with a load average of 30 to 80. Ratios within a row of runs repeat within about 0.03.

| `perf` samples at equal rates | Kernel | OpenSSL and libc | CPython and uvloop, or nginx |
|---|---|---|---|
| Site | 2,707 | 3,947 | about 6,900 |
| nginx | 2,692 | 4,632 | 2,634 |

The roofline is a `data_received` that decrypts, encrypts a stored whole-site response and writes it, with no check at all. It has a ratio of 0.94-1.05. So the target
leaves about 6 µs for everything that a server has to do, and today that takes 24:

| Work | µs each | µs per request |
|---|---|---|
| A subset, beyond a whole site | 19 | 9.7 |
| Checking the version, the deadline and the request's bytes | | about 5 |
| The first request after a step | 90 | 3.6 |
| Timers | 40-70 | 2 |
| New values, flags and the general path | | 0.7 |

The rest, about 3 µs, was not attributed.

| Change, in the order tried | Ratio without | With | |
|---|---|---|---|
| The publication in parts, and several servers | 1.37, 1.43, 1.31, 1.30 | 1.39, 1.46, 1.32, 1.32 | A loss of 1.5% |
| OpenSSL's methods without their Python wrappers, a read buffer of the input's size, and the table of lengths again | 1.28, mean of 6 | 1.28 | No gain alone; the next row uses them |
| A prototype that answers in the frame that decrypts | 1.21, 1.38, 1.27, 1.28 | 1.16, 1.29, 1.17, 1.23 | Kept, with its error handling. The finished code seems to gain only half as much. |
| Also the whole-site check in that frame | the same | 1.17, 1.31, 1.19, 1.21 | No gain |

A thin `epoll` loop was not built again. All time outside `data_received`, with the kernel's wake-up and `read`, was about 15 of 118 µs, and serving-event-loop.md found 2%.
Sleeping between batches would save up to 7% by arithmetic, but would hold a client that sends one request at a time to a few hundred a second.

A server has 15 to 16 MB of private memory, before and after. Nearly all of it is pages that it copied from its parent by writing reference counts. `gc.freeze` before
the launcher's forks saved 0.4 MB of it and 1.2 MB of the worker's in one run, and the new modules took that back. Filling the allocator's free blocks before the fork, and creating
a TLS context there, gained nothing.
