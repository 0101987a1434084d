# Reloads, stalls and rendering at a large site

All figures are from 4 vCPUs of a Zen 5 VM at a load average of 40 to 380. Latencies there vary by a factor of 10 between equal runs.

## A reload no longer holds forecasts
The hub held every request until a changed file had been parsed, pickled and unpickled. With the national hub's files, under load, the CPU times were 750 ms to parse the manifest, 160 for the card,
75 to apply the card, 240 to pickle, and 100 to 155 to unpickle in each process.

| Option | Result |
|---|---|
| Two kinds of hold, with the parser on a thread | Not built. The parser keeps the GIL for its whole call. |
| MessagePack instead of a pickle | Encoding takes 15 ms, but decoding still 92 to 177. |
| Servers without the manifest | Not built. They need its coordinates, aliases, parameters and certificates, and a partial manifest of the same type invites mistakes. |
| **A load that defers large reads to a child, and is repeated** | Chosen. It is the existing path for an invalid file: the access settings apply, and the rest stays. Every load reads the tokens anew, so a slow read cannot bring old ones back. |

The child's pickle is the one that all processes get. A thread unpickles it, and sleeps after each frame for as long as the frame took. An extra server does so in the background, unless the parameters
have changed, since they have the units. A post waits in the worker's call for the configuration, so posts keep their order. A forked child reuses the parsed manifest when only the card has changed.
A replica's child is a new interpreter, and parses both.

`busy_site --detectors 20000 --neighbors 150 reload --clients 5000 --rate 3750` on 2 cores, longest request in ms. The series were not alternated.

| | New token | New detector | New manifest |
|---|---|---|---|
| 4e66b3e4 | 169, 397 | 1,090, 1,047 | 1,974, 2,095, with 109 and 753 timeouts |
| Deferred reads, and entries in block order | 15, 25, 17 | 169, 136, 145 | 95, 157, 99 |
| Also no collection while unpickling, and rarer full ones | 17, 20, 22 | 257, 42, 224 | 77, 72, 25 |

The wrong guess was that throttling would bound a stall to one frame. A full garbage collection inside one frame took 88 ms. What is left on the loop is the fork (15 to 20 ms), one young collection (30), the comparison of the
labels (10 to 25), and for a new detector the index (45), the layout (18) and its rendering. The collector's change shows no gain for a new detector.

## Entries in block order
A block's detectors are scattered over the site's order, so rendering wrote to three dictionaries at random. Entries are now lists by position in the blocks. CPU ms after flushing the caches, 20,000 detectors, three alternating runs:

| | Before | After |
|---|---|---|
| Comparing and rendering after a change of all detectors | 85, 80, 82 | 33, 35, 33 |
| Rendering after a step | 3.7, 3.4, 3.4 | 2.2, 2.3, 2.0 |
| Comparing after a step, with memory views of the arrays | 7.2, 6.8, 6.2 | 7.9, 9.8, 8.0 |
| The same with copies (kept; two later runs) | | 3.4, 2.9 |
| Joining the whole site | 5.9, 5.8, 5.7 | 6.2, 6.3, 6.0 |
| The data of 5,000 events | 60, 58, 57 | 51, 54, 50 |

Memory views lost, probably because the collector tracks them. End to end, the gain was within the noise. The hub's p99 under `clients --clients 10000 --rate 10000` was 257, 63 and 30 ms before, and 26, 166 and 116 after, alternating.
The last of 10,000 streams had its event after 368 to 413 ms before, and after 279 to 481 in later runs.
In one more run, every half second had a request of 9 to 51 ms. So the p99 follows the steps. Each costs every process about 13 ms in a few long callbacks, of which joining the whole site is half,
and the synthetic worker shares the two cores. Splitting those callbacks is the next thing to try.

## Floors
| Target | What stands in the way |
|---|---|
| An event to 20,000 streams in 200 ms on 4 cores | `write` is 48% of an event's samples, including the loopback delivery and the client's wake-up, and OpenSSL 16%. At 53 to 69 µs per event, those alone take 170 to 220 ms for a core's 5,000 streams. |
| 250,000 requests/s on 4 cores | That is 16 µs each. nginx with a fixed body took 33 to 41 µs here. The site reached 0.80 to 1.09 times its rate in six runs. |
| 1.05 times nginx's CPU time at small sites | 1.13 to 1.19. The kernel has 41% of the samples, OpenSSL and libc 19%, uvloop 4%, and CPython 35%, half of it in the interpreter's loop. A request makes only `epoll_pwait`, `read` and `write`. |

The only system calls to remove were ten a second, with which a site of 16 or more connections read its own CPU time from `/proc`. The gain was not measured.
One process for 5,000 hub connections took 0.57 cores twice, and two took 0.69 and 0.74. The count was left as it is, because fewer processes lengthen the queue behind each stall and each pass over the streams.

## After a stall
`busy_site.stall` reproduces [RP25](bugs/bug-rp25-starved-replicas.md): three replicas with two servers each share one core, and are paused for 3.5 s.

| | Elections | Failed requests after the pause | p99 of the clients that stay, s |
|---|---|---|---|
| Before | 11, 8 | 70,257, 77,065 | 20.8, 20.8 |
| [At most one handshake per 32 responses](experiments/serving/handshake_share.patch) | 6 | 44,155 | 14.6 |
| Both changes (the second run lasted 15 s, not 20) | 1, 2 | 11,620, 26,552 | 5.3, 5.4 |
| **The first process keeps 256 connections** (kept; the first run lasted 15 s) | 1, 1, 1 | 19,552, 10,282, 27,860 | 8.9, 9.1, 8.4 |

The limit on handshakes helps the clients that stay at a replicated site, but was rejected. At one site with 12,000 clients it moved the last failure from 3.0, 2.5 and 6.4 s to 19.0 and 17.6 s: pools that got no connection in the first seconds
then retried one at a time, behind the others.

The clients that stay wait mostly for the server to answer and close the connections of those that have left, at about 160 µs each. [Aborting those first](experiments/serving/abort_abandoned.patch)
gave a p99 of 1.8 s instead of 2.2 at one site, in one run each. That is within the noise, so it was not kept. Clients that stay are therefore still delayed for seconds when the servers have a fraction of a core.

A first version of the benchmark had one core for its clients, which were saturated by their own handshakes. Its requests were slow for 16 s, with one election and mostly idle servers.
