# Checking the promises on real machines

## Problem

The simulator and the one-machine harness cannot show what happens when a machine loses its page cache, when
four sites restart on one slow core, or when clients have their own clocks. The check had to see every
response at 20,000 requests/s, and be written without using the product's code.

## Design

| Decision | Chosen | Alternative, and why not |
|---|---|---|
| Generator language | C++ with epoll and OpenSSL, no other dependency | wrk-style tools do not check bodies or keep per-site order. Not built. |
| Record | 64 bytes per request, with each neighbor's lag | Whole bodies are up to 2 KB, over 15 GB per run. The lags are enough to look up every tag in the neighbor's audit log. |
| Staleness | Against the site's step and against a lower bound of the region clock | The step alone passes a site that wakes from a pause and serves a frozen snapshot. |
| P9 | One probe reading per site and second, each in its own cell, with a fractional value | The feed writes once a minute, so a power loss would rarely follow an acknowledgment closely. |
| P1, P5 | Served steps are looked up in the audit log after the run. The disk is capped at 20 IOPS for 8 s before the power loss of 10%. | Step order alone proves little: steps follow the clock, so they rise even if every checkpoint is lost. |
| P7 | A packet socket on each machine, filtered to the peer ports | Polled counters miss short connections and cannot give exact sliding windows. |

## Wrong guesses about the test

- **One 8-core generator machine is enough.** At 20,000 requests/s it measured p50 19.6 ms. Ten 2-core
  machines at 2,000 each measured 2.5-3.7 ms (one of them 7.7) against the same sites. The machines' network
  is tunneled in user space, and the one client machine was the queue.
- **Times from several machines can be compared.** The first check reported 83,598 backward steps. None was
  seen within one generator process, and each was within 37 ms of the first sight of the next step on
  another machine: clock skew. The check is now exact within a process and on one machine, and allows 100 ms
  only across machines. The change was reviewed independently.
- **A full disk makes writes fail.** LMDB reuses its free pages, so all 1,608 probe writes succeeded and only
  2 of 40 sites suspended training. The fault now takes the last blocks repeatedly and posts new history.
- **The tail is the product's.** A bare TCP round trip between these machines has p99 9-12 ms. nginx
  returning the same bytes over the same TLS is therefore measured beside the sites. In the first run p99
  was 13.2 ms against nginx's 12.9 with uniform traffic, and 145 against 60 with Zipf traffic. On the hottest
  machine the tunnel took 41% of the core, steal 24% and the hot site's serving thread 21%.
- A review of the checker found two lenient checks, both tightened: the update rate was averaged over the
  fault and its recovery, and a record without any acknowledged reading passed P9.

## What the first runs found in the product

A 12-site rehearsal, then 400 sites on 100 machines at `ce36f3f`.

| Finding | Evidence | Cause |
|---|---|---|
| A stalled disk stopped serving | 37,542 of 59,255 requests failed under `fsfreeze` | An LMDB read transaction writes to the mapped `lock.mdb`, and that page fault blocked while the GIL was held. Logging was synchronous too. |
| Resumed sites were unreachable | 7-12 s after a 60 s pause, 23 s on one machine | Probably a TLS handshake for each abandoned connection in the accept backlog |
| Slow restart | Serving after 8.0 s (median) and 11.7 s (worst); target 5 s | Four sites import and load history on one core, and then listened for a fixed 2 s |
| `/v1/status` mixed two steps | 25 of 324,386 poll pairs | `step` and the counters were read at different times |

## The same faults after the fixes

`7020785`, with the same schedule, on other machines of the same type.

| | `ce36f3f` | `7020785` | Fix |
|---|---|---|---|
| Failed requests on a stalled disk | 37,542 | 0 | No LMDB read transactions in the site; logging on its own thread |
| Serving after a 60 s pause, slowest of 40 | 23.5 s | 1.3 s | Abandoned TLS connections are closed on accept. Locally, 1,200 of them had cost 3.2 s of CPU, which confirmed the cause. |
| Serving after SIGKILL, 10% and full power loss | 9.9, 10.4, 11.7 s | 7.5, 7.9, 10.7 s | Recovery ends once all neighbors answer; a lighter model. Not measured separately. Still a miss. |
| Inconsistent status replies | 25 | 0 | All counters come from one checkpoint |
| Largest 10 s of peer traffic | 249,080 B | 149,794 B | The batch was halved |
| p99 of healthy sites during the faults | 38-147 ms | 166-1,526 ms | **Worse** |

## Open questions at `7020785`

- Why the tail got worse is not established. It is set by three saturated machines, whose speed varies up
  to twofold, and one commit gave 47 to 202 ms in consecutive runs. But the two commits were not alternated
  on the same machines, so a regression is not excluded.
- Hot sites lose goodput with very many TLS connections. With 10 generators (600 connections to the hottest
  site), 40,000 Zipf requests/s had 1.6% errors at `ce36f3f`. With 30 generators (1,800 connections), 30,000
  had 26% errors at `0f20dca` and 20% at `7020785`. The likely loop is timeout, reconnect, handshake, which
  takes the CPU from established connections. A limit on the share of time spent on handshakes is untried.
- At `0f20dca`, 100,000 uniform requests/s had 0.18% errors when run 10 s after an overload, and p99 83 ms.
- Restart time is mostly imports and loading the history: about 4 s for four sites on one core at `ce36f3f`.

## The tail regression that was not one

`ce36f3f` and `8b8ba62` alternated on the same ten one-core machines: 40 sites, 8,200 Zipf requests/s, which
puts the same 3,000 requests/s on the hottest machine as the reference load does, 30 s per run across the top
of a minute. No run had an error.

| In run order | old | new | new | old | old | new | new | old |
|---|---|---|---|---|---|---|---|---|
| p99, ms | 176 | 145 | 166 | 142 | 105 | 51 | 67 | 319 |

One commit varies threefold from run to run, and the newer one is no worse. `top` on the hottest machine showed
4-9% idle, 23% steal, 21% for the tunnel and 20-23% for the serving threads of its two busy sites. The tail
there belongs to the platform.

## The final commit

`1de4986`, 100 machines, the same load. The schedule gained a wall clock jump, and the full disk lasted 40 s and
had to be refused by every site. docs/verification.md has the tables. The runs are on different machines and
include many changes, so the differences are not attributed to single ones.

| | `7020785` | `1de4986` |
|---|---|---|
| Serving after SIGKILL, 10% and full power loss, slowest site | 7.5, 7.9, 10.7 s | 3.6, 5.1, 6.1 s |
| p99 of healthy sites during the faults | 166-1,526 ms | 18-326 ms |
| Errors at 30,000 Zipf requests/s | 20% | 1.3% |
| p99 at 100,000 uniform requests/s | 157 ms | 23 ms |
| Errors at 500,000 uniform requests/s | 26% (`0f20dca`) | 7% |

- A rehearsal with 40 sites on 10 machines served within 3.2 and 4.1 s of a power loss, which suggested that the
  target was met. The slowest of 400 sites is slower than the slowest of 40, and the machines differ in speed.
- With Zipf traffic the tail is still 2 to 3 times that of nginx. On a core at 100% a small difference in cost per
  request makes a large one in queueing. With uniform traffic the two are equal up to 50,000 requests/s.
- nginx lost 8% of the requests at 30,000 Zipf requests/s, more than the sites. That was not investigated; it
  ran with its default listen backlog.
- The observer made about half of its nominal 400 polls and 400 writes per second. It is one Python process.

## Release 0.3.0

`d0d4eed`, 100 other machines of the same type, the same load. Each power loss ran three times, and the losses of 10%
hit three different sets of machines. The differences are not attributed to single changes.

| | `1de4986` | `d0d4eed` |
|---|---|---|
| Serving after SIGKILL, slowest site | 3.6 s | 3.6 s |
| After a power loss of 10% | 5.1 s | 4.4, 4.4, 4.1 s |
| After a power loss of all | 6.1 s | 4.6, 4.5, 4.2 s |
| Joint after a pause of 40 sites, and after a stalled disk | 2.9, 2.7 s | 5.4, 5.3 s: **slower**, probably by the new reconnection delay |
| p99 of healthy sites during the faults | 18-326 ms | 24-131 ms |

- The sites' own "serving forecasts" log lines were 0.1 to 0.9 s earlier than the clients' figures for the slowest site.
- The end of a network fault is written on each machine after the heal, up to 3.4 s later. That would have reported
  3.6 s until joint after the partition. Counted from the start of the heal it is 4.9 s, which the docs give.
- The rehearsal showed that a power loss discards the newest log lines, so they are copied before each one.
