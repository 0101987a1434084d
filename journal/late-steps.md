# Late steps in the minute's burst

## Problem
On 8 cores the reference load failed its service level: the slowest site kept 88 to 93% of its updates (limit 95%), and forecasts used 91 to 96% of their neighbors (limit 97%).
A minute may thus cost a site 6 updates, and 1.8 s without neighbors. Both are lost while all sites get their post.

## Method
The load ran at a quarter of its size, with the sites on 2 cores: `python -m benchmarks.reference_load --https --sites 100 --rate 5000 --connections 1000 --site-cpus 0-1 --client-cpus 2`.
Each worker logged its steps, posts, forecasts and publications. The machine's other cores were busy, and other changes arrived between the rows, so real bursts compare only roughly.
`experiments/late_steps/burst_variants.py` repeats a burst deterministically, with the measured costs.

## What a burst is
It is a queue. A site has 26 to 30 ms of extra work: the post 11 to 13, its features 4.3, and 5 to 6 forecasts of 1.9 with their encoding. Steps and servers leave about 0.6 of the 2 cores.
The scheduler shares those equally among up to 200 threads, so a step of 3 ms takes 0.25 s, and the one with the features 0.9 s. Inputs then expire before the next publication.

- **A wait for the GIL does not count as a slow disk,** which [step-profile.md](step-profile.md) had guessed. Of about 600 commits in a burst, 2 to 20 counted as slow.
- **A site computes 5 to 6 forecasts:** 2 for its readings, and one per step in which neighbors' embeddings change or expire. Only older inputs would make them fewer.
- **The controller shed without a bound.** It lost most when a disk stall had just preceded the posts: a third of those updates were shed after the CPUs were idle again.

## Options
The model's rows have 1.15 free cores per 100 sites. The real ones list each burst.

| Policy | Model: s without neighbors; updates lost, mean (most) | Real: s without neighbors; most updates lost |
|---|---|---|
| The controller alone, with its reserve of kept batches | Without that reserve: 1.32; 7.4 (9) | 2.2 as the mean of two; 7 |
| Shed nothing on a reserve, and run missed slots together | 2.65; 0 | 2.8; 7, at one site, and none at 96 |
| The same, but shed the first 2 late updates; the first 3 | 2.03; 2.2 (3) and 1.76; 2.9 (3) | |
| **The same, but shed the first 4** | **1.35; 3.8 (4)** | **1.6, 1.8, 1.7, 1.5; 5** |
| Shed nothing, and spread the posts over 3.5 s | 2.65; 0 | 3.1, 3.5; 6 |
| Shed nothing, and give steps a multiple of the posts' weight | At 5 times: 1.40; 0 | At 2 times 2.3, at 5 times 5.3, at 9 times 1.2 |
| Shed nothing, and forecast after the commit from frames that are read again | 2.41; 0 | |
| Shed nothing, and damp flapping neighbors, or skip renewals | 2.65 and 2.63; 0 | |

The first shed updates prevent the backlog, and later ones hardly shorten it. So a site has two buckets: an allowance of 4 shed updates, and a reserve of 16 late slots on which it sheds no others.
Both grow only in steps that are on time. Without a reserve, [the controller](overload-control.md) acts as before. The real runs of the chosen policy also postponed a set's preparation, which stayed, and the status.

With 1.0 free cores the chosen policy is worse for forecasts than the controller alone: 3.5 s and 4 updates, against 2.2 s and 10. Neither holds the service level there.
In the model, 0.3 ms less per step or 0.4 ms less per forecast each saves 0.3 s.

## Result
One run each, on a busy machine. The second, of 120 s, also has other changes, which made updates, posts and forecasts cheaper. No run on 8 idle cores has the chosen policy yet.

| | Slowest site's updates, % | Neighbors used, % | Gradients applied, % | Cores | p99, ms |
|---|---|---|---|---|---|
| 4444bc7d (60 s, with a disk stall) | 91.5 | 94.3 | 91.5 | 1.51 | 22 |
| aab19782 | 96.8 | 98.1 | 96.2 | 1.26 | 19 |

A run of 240 s between the two kept 96.1% of the updates but only 95.1% of the neighbors, because all sites stalled once for 8 s in the middle of a minute. The cause is unknown.

## Wrong guesses
- **An update is so cheap that shedding it gains nothing.** The first version shed nothing. It kept the updates, and doubled the time without neighbors.
- **Spreading the posts keeps steps on time.** Over 4 s and with 1.3 free cores it does (0.2 s against 1.8). But neighbors then change in more steps, which makes 8.3 forecasts instead of 5.8, and with fewer cores that takes the whole gain.
- **A lower weight for posts is free.** They then took up to 5.3 s, beyond their timeout, and all ended at once. It also lets the feed give way before steps.
- **A status can wait for the end of a burst.** It was built 3.2 times per site instead of 4.3, which is 2% of the work, and could contradict its forecast.
