# From process start to the first forecast

## Problem
Four sites on one slow core served up to 10.7 s after a restart, and the target is 5 s. With imports
shared ([supervisor.md](supervisor.md)), a site needs about 125 ms of CPU time for 28 days of history:

| History: load, allocation | Configuration | Page verification | Model | TLS contexts |
|---|---|---|---|---|
| 70, 20 | 15 | 10 | 7 | 5 |

Page verification, the first suspect, is 8% of it. The rest of the time is waiting: with one dead
neighbor, the site listened for 2 s after the load, and then waited for its next slot.

## Changes
Four sites with dead neighbors and a cold page cache for their stores started on one Zen 4 core, which
they shared with two busy loops. Seconds from the launcher's exit until the last site was ready, in
four alternating runs. The launcher itself took 0.9 to 2.0 s.

| Variant | Seconds |
|---|---|
| Before | 3.53, 3.38, 3.13, 3.51 |
| The first step runs when listening ends, in the current slot | 3.42, 3.16, 3.08, 2.82 |
| Also, handshakes advance between the blocks of the history load, and listening starts before it | 2.39, 2.72, 2.44, 2.38 |

A loader thread would overlap the same work, but a corrupt store would then be reported after the API
had started. Shortening the 2 s was not tried: it is what lets neighbors report a lost step (P5).

## Reconnect jitter
When 400 colocated sites heal from a partition, about 600 handshakes in 3 s saturate the machine: p99
was 1.3 s, and all sites were joint after 4 to 5 s. Dialing every 4 s after a long silence would spread
them. It was rejected on paper: a rebooted machine is silent in the same way as a partitioned one, and
its site listens for only 2 s. Neighbors that dial it would often miss that window, which widens the
exception to P5. The burst needs hundreds of sites on one machine, and breaks no promise.

## One-core machines

At 0.2.0 the slowest of 400 sites served 5.1 to 6.1 s after a power loss, but a rehearsal with 40 sites
had needed 3.2 to 4.1 s. Machine speed was only part of the difference: `cluster up` parses the whole
manifest, which has 2.8 MB at 400 sites, and `tomllib` needs 1.0 s for it.

The test region has 48 sites on 12 one-core VMs, and a manifest padded to 400 sites. Each round kills
all sites, drops the page cache and runs `cluster up`, under 2,400 requests/s on 960 TLS connections.
Each row adds one change to the row above. Seconds until a client's first forecast, in four
alternating runs:

| Change | Median site | Slowest site |
|---|---|---|
| 0.2.0 | 4.3, 4.1, 4.2, 3.9 | 5.8, 5.0, 5.0, 5.5 |
| `rtoml` instead of `tomllib` | 3.3, 3.5, 3.6, 3.4 | 3.8, 4.4, 4.3, 4.0 |
| No huge pages (no gain here; see below) | 3.3, 3.5, 3.6, 3.5 | 4.1, 4.6, 4.3, 4.0 |
| A listening site reads its connections every 0.1 s, not once per slot | 3.4, 3.3, 3.4, 3.4 | 4.5, 3.8, 3.9, 4.0 |
| A neighbor answers on connection, not in its next slot | 3.1, 3.2, 3.2, 3.0 | 4.4, 3.7, 3.8, 3.7 |
| A second series, with a shorter history load | 3.0, 2.9, 2.8, 2.9 | 3.6, 3.8, 3.5, 3.5 |
| No garbage collection until the site is built | 3.0, 2.8, 2.8, 2.9 | 4.2, 3.3, 3.3, 3.4 |
| A 20 ms scheduler slice while starting (rejected) | 2.9, 2.8, 2.9, 2.9 | 3.4, 3.7, 3.4, 3.8 |

The two series are not comparable with each other. [release-0.3.0-measurements.md](release-0.3.0-measurements.md) has the
final comparison and the timeline.

- **Parsers**, for the large manifest and for a site's excerpt: `tomllib` 1,005 and 15 ms, compiled `tomli` 485
  and 7, `toml-rs` 767 and 20, `rtoml` 148 and 2. Unlike `tomllib`, `rtoml` keeps CRLF in multi-line
  strings, which would have changed the certificates of a manifest that was edited on Windows.
- **The history load** no longer copies complete blocks, or computes day weights for each of 29 days.
  Medians over 40 sites on a busy machine, five alternating runs: 159, 138, 156, 143, 96 ms before and
  141, 105, 126, 107, 113 after, with bit-identical arrays. The rest of its profile is flat. Window sums by
  doubling instead of `np.cumsum` saved about 2 ms and were dropped.
- **Garbage collection** is off only during the imports in the final code, which saves about 20 of 220 ms.
  No large module is imported without need; `tests/cli/test_main.py` keeps it so.
- **Forking the first sites from the supervisor** would save a second interpreter start, 0.13 to 0.29 s.
  It was not built, since it adds a second way to start a site.
- **The 2 s of listening and the reconnect delay** were suspects, and are unchanged. Listening already ended
  with the last answer, and the history load hides the delay.

A wrong measurement came first. With one generator machine, clients saw the slowest site after 5.0 to
5.7 s, although every site had logged its first forecast by 3.3 s. That machine was saturated by its
own 960 handshakes. With four, the two figures agree within 0.3 s.

### Effect on P5

What counts as an answer is unchanged; answers only arrive and are read sooner. The pause detection
now allows 0.1 s plus a step period between calls, instead of two periods, so it detects more pauses.
`experiments/rollback_schedules.py 3000` has no violation before or after, with 32 and 30 exempt
schedules. Of 5,600 general schedules, seed 201576 reports a violation. It is the documented exception
of a step that no neighbor has a record of: the site served step 412, and its last intact frame had
stated 386. After the restart the neighbor decoded a header that a `wrong_sizes` fault had shifted by
one byte, and the checker took its random step for a record. With the timing of 0.2.0 the same seed counts
as an unrecorded rollback. The checker now keeps a neighbor's record per incarnation, and counts only real
incarnations of the site. A second reviewer replayed the seed and accepted that; the mutants are still caught.
Seeds 200000 to 209999 then have 28 exempt rollbacks, against 21 with 0.2.0. We did not establish whether that
is chance: the schedules aimed at rollbacks have 30 against 32.

## 400 sites on one machine

At 125 ms each, 400 sites should start in about 4.5 s on 11 cores. `experiments/restart_rounds.py` measured 23 to 25 s
at 0.2.0, on a VM whose other CPUs were busy. Core-seconds from the start until the last site served:

| Under `cluster up` | User | System | Idle | Slowest site, s |
|---|---|---|---|---|
| 0.2.0 | 145, 126, 123 | 90, 86, 117 | 43, 39, 40 | 24.9, 22.7, 25.1 |
| All changes above | 95, 94 | 25, 25 | 28, 27 | 12.9, 12.6 |
| Also, one forking worker per CPU | 97, 111, 103 | 25, 28, 27 | 12, 13, 12 | 11.8, 12.9, 12.3 |

- **System time was page faults.** NumPy asks for huge pages for the 8 MB reading buffer. This VM returns
  free 2 MB blocks to its host, and the first access then cost 33 to 51 µs per 4 KB, against 2 to 3 µs
  for ordinary pages. `PR_SET_THP_DISABLE` alone, with 72 sites on 2 cores in three alternating runs,
  lowered system time from 12, 9, 11 to 5, 5, 6 s and the slowest site from 15.7, 16.1, 14.7 to 13.0,
  13.3, 14.2 s. Steps gain nothing from huge pages ([process-tuning.md](process-tuning.md)).
- **Idle time was the serial part:** the manifest, the imports and 400 forks of about 5 ms. On 3 cores the
  workers shorten the launcher from 2.4, 2.6, 2.2 to 1.7, 1.6, 1.6 s. In the table their gain is within the
  noise. One launcher per CPU was written first and dropped: the sites of the first to finish would starve the others,
  and each would hold its own copy of the code.
- **User time is 240 to 280 ms per site,** twice the figure of a site alone. It includes six handshakes, the
  first steps and requests, and slower CPUs: alone, one load took 80 to 160 ms depending on the other CPUs'
  work. We guessed that 36 processes per core evict each other's caches, but slices of 20 and 100 ms changed
  nothing (72 sites: 12.2 s without, 13.1 and 12.4 s with; one run each).

The CPUs are now busy for 90% of the restart, so only less work per site would help. A stored copy of the
in-memory history would remove the largest part, at the price of a second format for the readings. It was not
tried.

While its load lasts over 5 s, a site sends nothing and its neighbors reset the connection. They then delay the
reconnection as after an outage, so the last edge connects up to 2.6 s after the last site serves.

## A low priority while starting

When 40 of 400 sites start on 11 cores, they take an equal share of CPUs that had little idle time, and the
hottest sites starve. Cheaper starts shorten that period, but do not remove it.
`experiments/low_priority_start.patch` runs a start at nice 10. With one `site run` each:

| | Slowest restart, s | p99 of the healthy sites, ms | Their errors |
|---|---|---|---|
| 0.2.0 | 12.5, 10.4, 12.4, 11.2 | 1,723, 364, 1,681, 2,133 | 0, 0, 0, 0.8% |
| Final code | 8.0, 8.4, 8.1, 10.6 | 933, 823, 759, 2,157 | 0, 0, 0, 0.9% |
| Nice 10 | 8.4, 8.9 | 24, 18 | 0, 0 |
| 7 of 72 sites on 2 cores: final code | 7.7, 6.4, 10.9 | 23, 13, 42 | 0 |
| The same, nice 10 for the imports only | 5.2, 7.5 | 5.5, 20 | 0 |
| The same, nice 10 | 7.4, 7.4, 7.5 | 3.4, 3.9, 4.4 | 0 |

The gain is large and the restart is no slower, so this is the next thing to build. It is not in `src/`
because three problems are open:

- The prototype needs root to restore its priority. Without root, the start must run on a thread of its own.
- The history load counts as listening time. At a low priority its handshakes could miss a neighbor, which
  weakens P5, so the listening time would have to be extended after a slow load.
- With autogroups, nice values count only within a session, and `cluster up` gives each site its own.

The fault harness adds a feed, an observer and a packet capture, and is worse: at 0.2.0 three rounds of
`kill-tenth` on these cores had 4.6, 2.0 and 0.5% errors, and the restart took 18 to 22 s.
