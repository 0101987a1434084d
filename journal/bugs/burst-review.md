# Review of a post's path

The changes are those of [the burst in 0.7.0](../minute-burst.md#the-burst-in-070). The review found no wrong forecast, and removed their cost at a start.

## The probe that did not move
About 1 freshness probe in 100 was reported with 10 s. The suspects were screening, the kept typical values, and a load that gave up on a timeout.

In the one case whose store was kept, the post's change was created at 04:23:26.77 and logged at 04:23:31.79, because the disk stalled. The probe's client gives up after 5 s.
The probe of that commit reported a missing acknowledgment as 10 s, without polling. The report confirms it: both "acknowledgment to forecast" and "post to forecast"
were 10.00 s, where a forecast that never moved would give 10 and 15. The probe now prints its cause. The report of the other case was not kept, so that one is unexplained.

A later search for a lost update found none. `experiments/freshness_stress.py` ran 1,329 probes in 220 s beside a feed, at sites of 50, 300 and 900 detectors with an origin every 10 s, on two shared CPUs.
The slowest reached its forecast 0.70 s after its acknowledgment. That was after the fix of [FC36](bug-fc36-forecast-of-part-of-a-post.md), whose effect lasted only one publication.
Its sites had 4 hours of history, so it says nothing about a masked probe. That old report cannot tell a stalled disk from a forecast that did not move, so no bug is listed.

## Kept results
Two random scripts compared the results with those of a fresh start. `tests/worker/test_kept_results.py` is a small version of the first.

| Where | What it did | Result |
|---|---|---|
| In one process | Concurrent live, late and old posts, imports, deletions, undos and all annotations, across midnight and both clock changes. After each round it compared the forecast with that of a new history and model. | No difference above 0.1% in 14 seeds of 40 rounds |
| On real processes | Concurrent posts and commands at a running site without training, while its worker is paused for up to 1.1 s at a time, or killed. It compared the served forecast with a new load of the store. | Equal within 0.8 s in 31 rounds, and with 3 replicas within 1.9 s in 57 rounds. The slowest were deletions. |

Embeddings are not compared, since the pools of an origin stay as they were first sent.

## Traces at a start
**Problem.** A start traced about 1,400 operations, at 60 to 90 µs each. The profile was flat, so a faster tracer could have saved perhaps a third.

| `benchmarks.worker_restart --sites 25 --cpus 1`, busy machine | Workers killed, s | CPU s per worker | All sites started again, s |
|---|---|---|---|
| Before the compiled functions | 5.7 to 6.8, once 9.7 | 0.18 to 0.22 | 7.6 to 9.8 |
| Every start traces | 10.8, 11.1 | 0.31, 0.34 | |
| The server keeps the programs of the features, the trunk, the forecast and the reliability check | 6.8 to 8.4 | 0.23 to 0.25 | |
| And those of the online member and the optimizer, keyed by their layouts (621d0632) | 5.3 to 6.3 | 0.16 to 0.21 | 13.3 |
| **A file per site in the user's cache** | 5.1 to 6.2 | 0.16 to 0.20 | 9.2 |

A program now has its constants packed behind its table, so it contains no address. It has not been measured with 400 sites.
At 3,000 detectors the file has 470 KB, and a killed worker needed 1.7 to 2.1 CPU s with it and 2.6 s without, in single runs.
Programs of block shapes that a worker never requests are left out of its next save.

- A server's memory needs no key and no cleanup, but ends with the site.
- The site's directory was rejected. A program writes wherever its table says, and no other file there can make a process run code.
- One file for all sites would help a first start, but sites that start together would all miss it, and one patched worker could spoil it for the others.
- Running the first call in NumPy would make results depend on the time of the start, since the sums are rounded differently.

The first start of a site, and the first of a new release, still trace everything. The encoder's two functions are always traced, which takes about 5 ms.
