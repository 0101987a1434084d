# Delay spikes and reconnection bursts

## Problem

At a budget of 5 KB/s, 400 uneven sites on 11 cores failed P8 under `delay-spikes` (p99 1.8 s, 0.5% errors),
and a hub came within 1% of the 1 s limit of P7. A repetition of 0.2.0 broke that limit: 10,167 bytes.
The heal of a partition saturated the cores in the same way.

All runs used a shared Zen 4 VM with other jobs on its other cores. The idle share of the sites' cores
without a fault varied from 15 to 28% between runs.

## Causes

The harness's delay line and capture run on a client CPU, so they do not take the sites' time. The sites'
logs and `perf record` on their cores showed three causes.

1. **Each spike reset about 950 of 1,200 edges that were alive.** An edge counted as dead if its frame was
   unacknowledged and another edge had delivered 2 s after the send. That guard holds during a spike. At its
   end the held frames arrive first and the acknowledgments a round trip later, so a step in between reset
   the edges. The resets also explained part of P7: the kernel answers a closed connection unmetered.
2. **The host's OpenSSL configuration put P-384 first.** For 4 to 8 s after each spike, libcrypto took up to
   2.2 cores, of 3 spare ones.

   | Group | CPU of both ends, warm | Handshake bytes, client and server |
   |---|---|---|
   | P-384 | 7.6, 9.3 ms | 996, 760 |
   | P-256 | 2.1, 2.1 ms | 717, 742 |
   | X25519 | 1.9, 1.5 ms | 684, 709 |

3. **A reconnection costs about 10 ms even with X25519.** In the region, 570 of them took 5 to 6 core-seconds
   within 3 s, and only 1.6 of those in libcrypto. The rest is in Python, NumPy and the kernel; cold caches
   at each of about seven wake-ups are the likely reason. On the wire it is 1,200 to 1,300 bytes per end.

## Stall rule, X25519 and metering (894012d)

- The stall timeout of 2 s starts at the first later arrival instead of at the send.
- Dialers offer only X25519, since Python 3.11 cannot set a list of groups. After a refusal they use the host's
  groups. OpenSSL 3.5 keeps its default, or the post-quantum key exchange would be lost.
- A handshake was prepaid with 2,600 bytes and refunded at its end. With a slow peer, both its second flight
  and the refund fell into a later window: 9,748 bytes at the start of a site with 9 neighbors, without any
  fault. Bytes are now charged as they leave, the edges are metered before a handshake starts, and the kernel's
  bytes are charged after the refill instead of before it.

Each change alone, in one run of 30 sites on one CPU, with three spikes of 2.5 s and three of 4 s:

| | Peak bytes in 1 s | Disconnections logged |
|---|---|---|
| 0.2.0 | 8,963 | 190 |
| Stall rule | 8,746 | 10 |
| X25519 | 8,269 | 196 |
| Metering | 6,958 | 120 |

The same on one CPU shared with two busy loops, three runs each, side by side on rotating CPUs:

| | Peak bytes in 1 s | Disconnections logged |
|---|---|---|
| 0.2.0 | 9,609, 9,183, 9,036 | 490, 532, 527 |
| All three | 7,024, 7,094, 7,277 | 32, 26, 8 |

At 400 sites the first `delay-spikes` window went from p99 968 ms to 3.5 ms. Edges train as before: in 90 s
of `slow-network` a hub returned 3.8 gradients per edge with either version, and at least 3.

Charging after the refill made the simulator's `refill_budget` mutant legal: it sends one burst per step,
46,000 bytes in 10 s. It now also has a 10% larger burst. That change was reviewed independently.

## Spreading the reconnections (54f3070)

The heal of a partition still saturated the cores. Four variants alternated in one region of 400 uneven sites
at 5 KB/s, with an 11 s partition every 20 s. The table has p99 in ms of each window.

| Variant | p99 |
|---|---|
| 894012d | 2,013, 326, 1,526 |
| A waiting handshake sleeps until the budget allows it, instead of polling every 50 ms | 195, 405, 626 |
| Also, the listener backs off for up to 2.3 s while its wake-ups are late, as in [pacing.md](pacing.md) | 826, 2.2, 2,223 |
| Instead, the listener always waits at random for up to 2.3 s | 4.2, 3.2, 1,277 |

The last 1,277 is the tail of the preceding window's overload; the worst second of its own heal had 8 ms. We
expected sensing to win. It reacts only once the cores are saturated, and its probes add wake-ups.

[restart-time.md](restart-time.md) rejected slower dialing, because a rebooted neighbor must be reached within
2 s (P5). So the dialer keeps its timing and its 3 s timeout, and only states in the TLS server name that it
timed out and is not recovering. The listener waits only if it is not recovering either. 0.2.0 ignores the
name and never sends it. A wider spread would need a longer timeout, during which a reboot goes unnoticed.

The final design, alternating in one region of 400 even sites at the default budget:

| | p99, ms | Slowest update rate, % | Joint after, s |
|---|---|---|---|
| No delay | 503, 99, 97, 602, 123 | 93.1, 92.3, 88.5, 85.7, 88.9 | 4.3, 3.5, 4.2, 4.1, 3.9 |
| Delay | 11, 136, 18, 7.1, 2.2 | 96.0, 94.7, 100, 96.3, 100 | 4.9, 6.0, 4.7, 4.6, 4.5 |

So a heal costs about 1 s more everywhere, and on 11 cores it is still marginal. The window with 136 ms
included the feed's burst.

An outage that began during a handshake gave 8,768 bytes: its flight and a full window were each sent four
times. Handshakes in flight now take up to half of the window, and a handshake starts only if the bucket also
covers the frames in flight. That is not a strict bound: 72 sites on two saturated CPUs reached 8,569.

## Long queueing delays (d0d4eed)

The confirmation at 400 sites passed `delay-spikes` (p99 2.5 ms, no errors, 6,474 bytes) and **broke P7 in
`slow-network`: 10,580 bytes.** The feed had starved the delay line for 7 s, so packets trickled through
seconds late. The late frames started the stall timeout, and the resets reopened the window and drew 2,500
unmetered bytes. `experiments/queueing_delay.patch` reproduces this at 30 sites.

| Variant, one run each | Peak bytes in 1 s | Resets by the stall rule |
|---|---|---|
| 54f3070 | 11,244 | 254 |
| Only a frame delayed by under 1 s starts the timeout | 8,880 | 108 |
| Also, it must have been sent after the stalled frame | 8,952 | 0 |
| Also, a socket filter on silent edges after 5 s | 7,109 | 3 |

In three further runs each, 0.2.0 reached 13,783, 10,919 and 12,554, and d0d4eed 7,220, 6,998 and 7,168.

The 8,900 bytes are almost all acknowledgments of delayed copies, which [transport-review.md](transport-review.md)
took to be beyond the site's control. But a classic BPF filter needs no privilege and runs before TCP. With
it, spikes of 12 s peak at 7,161 bytes; without it, spikes of 8 s gave 9,274 and, in 0.2.0, 10,354.

The first filter began after 1 s of silence (`experiments/receive_filter.patch`, against 894012d). It gained
nothing on spikes up to 4 s (7,094, 7,420, 7,094 under overload), caused 30 to 54 disconnections instead of 8 to
32, and dropped frames that record a neighbor's step (P5). The shipped one waits for 5 s, after which an edge
at the default budget is closed and loses those frames anyway. It lets resets pass, so a restart is noticed.

## Costs and checks of the final code

| Check | 0.2.0 | d0d4eed |
|---|---|---|
| Peak bytes in 1 s under the overload above, 5 KB/s | above | 7,243, 7,383, 7,094 |
| The same at the default budget, spikes of 4 s | 65,524, 52,984, 65,392 | 55,442, 63,392, 65,458 |
| Gradients per edge of a hub in 90 s, mean and minimum | 3.8, 3 | 3.7, 3 |
| Longest gap on the live edge in `experiments/dead_edges.py`, s | 5.5, 3.9, 5.5 | **9.1, 7.9, 6.5** |

The last row is the price of the stall rule: each round of resets now waits for a timely frame first, and a hub
with 11 dead edges needs several rounds. Not sending to edges that are already silent was not tried.

Regions of 30 sites, half of them at 0.2.0, ran through partitions, kills, pauses, old disks and spikes. All edges
reconnected, and P1 to P7 and P9 held. P8 failed on their one CPU, which the clients shared.

The X25519 call kept every site from starting on Debian 12's Python 3.11.2, which cannot select that group. The
tests had run only on 3.11.7. A site has to probe for it.

On 11 cores, one `no-fault` window lost 1% of its requests in the feed's burst, with 15% idle. That is the
bistability of [pacing.md](pacing.md#seven-cores), and no change here affects it.

Small regions did not reproduce the P8 failure. 72 sites on two CPUs were saturated without a fault, and 48
passed with either version.
