# What serving the national load costs

## The profile
This is one run of 4444bc7d on an otherwise idle Xeon VM, with `reference_load --national --site-cpus 0-15 --client-cpus 16-27 --start-cpus 0-31 --duration 90 --start-timeout 420`.
It had no violation in 9 million responses, which confirms that [the earlier ones](national-load.md#null-forecasts-during-a-first-start) came from blocks that were still loading.
It failed the service level with a p99 of 1.9 s, 0.6% errors and 19% of the neighbors used.

| Cores, of 16 | |
|---|---|
| The servers of 399 sites, for 85,000 requests/s | 5.3 |
| The hub's 9 servers, for 15,000 requests/s. A third of their time went to handshakes of clients that had timed out. | 2.4 |
| The workers without requests, of which the hub's took 1.0 to 1.3 | 6.0 |
| All processes and the kernel under load | 15.1 |

In each minute's burst, the workers starved. A late hub then prepared the batches of all its blocks inside one step, its neighbors disconnected, and it never recovered.
The benchmark also ran `site join` at 151 sites, for 6 s of CPU time each, because the hub's new detector had no forecast after 10 s.

## Rejected: answering requests in batches
**The guess** was that a request's cost is mostly the wake-up of a cold process. By arithmetic, a busy process that sleeps 2 ms between polls would have saved 2.5 of 7.7 cores.
[The patch](experiments/serving/request_batching.patch) does that above a rate. These are two alternating rounds with 60 training sites on 2 cores, at 12,000 requests/s over HTTPS. The generator had its own core.

| Sleep | µs per request: all sites | The busiest site, at 2,500 requests/s | p99, ms |
|---|---|---|---|
| None | 76, 74 | 56, 56 | 10.4, 2.1 |
| 2 ms | 71, 74 | 47, 48 | 6.6, 2.3 |
| 4 ms | 69, 73 | 41, 44 | 4.8, 4.8 |
| One nginx per site | 70, 69 | | 4.6, 1.7 |

Even in a batch of 10, a request costs over 40 µs, because the kernel's and OpenSSL's state of each connection is cold. A gain of 2 to 9% does not pay for 2 to 4 ms of latency.
At this rate the servers cost 1.08 times as much as nginx, so **about 7 cores are the floor for 100,000 requests/s on this processor.**
A first series showed nothing at all: its generator shared overloaded cores, and so sent in batches by itself.

## Kept: rendering only the changed detectors
A post of consecutive ids changes one or two detectors in nearly every block of a hub, and each server then rendered all of those blocks again, for 23 ms.
A layout now compares the changed blocks with its own copy of the values, in one pass for the whole site, and renders only the rows that differ.
The benchmark's synthetic worker used to change only 3 blocks per step, which had hidden the cost. It now scatters a post too.

`busy_site --detectors 20000 --neighbors 150 --servers 2 clients --clients 5000 --rate 3750 --duration 20` is a quarter of the hub's load, on 2 cores of a busy machine:

| | Cores | p99, ms | p99 for the whole site, ms |
|---|---|---|---|
| By block; one run | 0.54 | 14.5 | 63 |
| By row; two runs | 0.46, 0.48 | 3.9, 4.7 | 13, 13 |

One server instead of two took 0.39 cores with rendering by block, so each process has a fixed cost. A third of the rest is the system call that sends, and OpenSSL.

## A changed file stopped the hub for seconds
The hub's clients timed out, and then reconnected all at once, just when the benchmark ran `site update`. Requests are held from any change of a site's directory until it has been read,
so that a revoked token fails at once. That reload parsed the hub's manifest of 4.8 MB again (0.5 s), and pickled it for each extra server and twice for the worker (0.1 s each).

Now the loader parses only the files that have changed, a manifest is pickled once, a process keeps its object if the pickle is unchanged, and an encoder survives a manifest that changes none of its labels.
This is the longest latency after replacing one file, with 4 servers on 2 cores at 2,000 requests/s, in one run each:

| File, ms | Before | With the caches | Also keeping the encoder |
|---|---|---|---|
| `site.toml`, twice | 1,368, 1,513 | 172, 166 | 212, 220 |
| `card.toml`, with a new detector | 1,767 | 885 | 949 |
| `region.toml` | 1,556 | 1,292 | 1,023 |

A new detector still costs 0.12 s to parse, 0.15 s to pickle and 0.08 s to unpickle, one after the other. Holding forecasts only for the tokens would remove that, but needs two kinds of hold. It was not built.

## The hub's worker had a small site's weight
Under `cluster up`, all 400 workers had nice 19. In a run of be50bbed that saturated its 16 cores, the hub's worker got 0.25 cores of the 0.9 that it needs. A worker's weight now follows its detectors.
The supervisor's scans of 400 directories took about 0.1 cores at the servers' priority, and now run every 8 s instead of every 2.

## The servers are at nginx's cost when the cores are busy
The national load has about 6,000 requests/s per core. These are three alternating rounds with 60 training sites on 2 Xeon cores at 20,000 requests/s, with the generator on a third.
The guess was that the servers' time slice of 0.1 ms lets them interrupt each other in the middle of a request. It made no difference.

| µs per request | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| A slice of 0.1 ms (kept) | 56.1 | 54.3 | 55.7 |
| 0.6 ms | 55.6 | 55.8 | 55.0 |
| 3 ms | 55.0 | 56.4 | 54.1 |
| One nginx per site, with a fixed body | 56.5 | 56.3 | 55.6 |

The cost depends on the host far more than on the code. On two EPYC VMs with 32 MB of L3 cache, the same load's servers took 10.3 and 11.1 of 16 cores, against 7.7 on the Xeon.
Both runs collapsed, and the second one's vCPUs waited 328 s for the host.

## The first run that nearly held
This is one run of f02fafbb on the Xeon, with `--site-cpus 0-15 --client-cpus 16-29 --start-cpus 0-31 --processes 10 --duration 120 --warmup 30`. A few idle-priority processes ran beside it.
It used 11.8 cores, with a p99 of 1.7 ms, no error in 12 million requests, and 96.7% of the slowest site's updates. It failed two rows.

- **The neighbors used were 95.5%.** The hub has four fifths of that measure's weight, and 6% of its responses were local-only. Two thirds of those fell into the 7 s after it added a detector.
- **The worst edge had 5.6 batches a minute,** and the hub's edges applied only 60% of its gradients. A hub of 300 detectors has never shown that, because it can answer a batch in any of its 8 uses.
  One of 170 blocks trains on an edge in 8 consecutive steps, so each gradient has one chance. The outbox serves the edge that has waited longest, which put every gradient but the first
  behind all embeddings, and a step that follows a slow one has few bytes. Such gradients now go first. An embedding can wait for a whole set.

## On a slower host, the hub's worker is the limit
These two runs had `--site-cpus 0-23 --client-cpus 24-31 --rate 30000` on EPYC VMs, so that half of the cores were idle. They were meant to confirm the order of the gradients, and could not.

| Commit | The vCPUs' wait for the host, s | Failed posts | The hub's updates, % | Its neighbors used, % | Its worker's cores |
|---|---|---|---|---|---|
| 8e6b04b2 | 102 | 1,774 | 1.3 | 1.1 | 0.83 |
| 8779cbc6, after [the fixes of the backlog](bugs/scattered-posts-review.md) | 314 | 0 | 41 | 44 | 0.86 |

The feed starts some minutes behind. In the first run, the hub never worked off that backlog. The second accepted every post, but its worker was still saturated.
On the Xeon the worker takes 1.0 cores, so it has no slack there either. One interpreter holds posts, screening, batches, forecasts and 150 edges; preparing batches is the largest part that could move to another process.
