# Review of a large site's steps, and of its change of detectors

Read: 84fa7ced, 511e3f13, d22a59a9, f49f86f0, dd20a8c7, ea060856, 63041cc4, 21d35082, 22ccb38c, 287ba47a and 162964d5. The first five loosened no test; of the others, mainly the source was read.

## Fixed

**An import during a change of blocks stopped the posts.** Since 511e3f13 a new block got everything that had been written after its child's start
in the last pass of `_adopt_candidates`. That pass holds the lock `recent`, which every post needs, and screens each span separately. It was meant for a few posts,
but it also took an import, or more posts than the store keeps. `continue_from` (dd20a8c7) read the same chunks under the same lock. Now only kept posts take that way, and
anything else is compared outside the locks, as before. It was found by reading, and the test shows the lock being held. The delay on a real hub was not measured.

**The column pass kept earlier days that could still change.** `past_results` is cleared only by a change that is 12 hours older than the block's newest reading.
A feed that catches up from the previous day writes "yesterday" as its newest readings, so that origin's provisional corrections used the old gaps.
The typical values had a guard for this, which both now use.

## Tried

The fault harness had no site of more than 300 detectors, so it had never run the code for more than 6 blocks. It now takes `--detectors-per-site`.
All runs but the last two rows had two sites of 1,100 detectors, on a machine with a load average of 36 or more wherever it was read.

| Run | Result |
|---|---|
| `--values`, with `no-fault`, `pause-hub` and `kill-hub`, on 2 cores | No violation. All 242 recomputed responses are right. |
| `--values --replicas`, with the trainer killed, isolated and paused, on 4 cores | No violation and no failed request. All 263 recomputed responses are right. |
| `stalled-disk` and `full-disk`, with both sites and the clients on one core | No violation and no failed request. The healthy site kept all updates. |
| From a post's 200 to the forecast, for 1, 40 and 870 detectors, also at another replica | At most 0.56 s in 44 posts, and 0.57 s beside four clients that each post 10 times a second |
| The same beside four clients that post without a pause | Up to 1.26 s, which is the documented delay of a burst |
| Three detectors retired, one added and the order reversed, with and without replicas | All 429,689 typical values in responses and streams stay with their ids. CSV, GeoJSON, DATEX II and subsets equal the JSON in 371 comparisons each. One replica's archive follows the ids. |
| A site of 300 detectors, killed three times in its first 2 minutes, backed up and restored | The pools are identical. Each time its log had 1 to 3 patches of the ledger. |
| `broken_builds`: the six of forged tags, expiry, staleness and renewals other than across layouts | All are caught. |

That change of detectors took 4.8 s without replicas, and **14.6 s with three,** on 4 cores that all four sites shared with clients that polled every format without a pause.
A second run, at 162964d5 on 8 cores, took 2.8 and 4.4 s. It had no wrong value either, and a killed site's pools, with 8 patches in its log, were restored identically.

Two runs failed in the harness itself. `change-layout` needs more than two sites. A follower's volume had room only for a small site's snapshot, and now grows with the detectors.

## Left as it is

- A site that grows beyond 6 blocks keeps a small site's phase and burst allowance until its next start. That can only cost updates.
- After a loss or a restore, 22ccb38c trusts the site's own wall clock without a bound. A clock that is years ahead withholds the embeddings for that long, and a replicated site cannot undo that. The site reports it.

Not tried: an upgrade from 0.6.0, a site with many neighbors, a power loss at a large site, and more than 1,100 detectors.
