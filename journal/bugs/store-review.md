# Review of group commit, and of the failover and privacy fixes

By an independent tester, a model. All runs shared two CPUs of a busy machine, so they say nothing about time limits.

## Found
**A shared transaction had no limit on its chunks.** A group was limited by its readings, and on a replica only by the 1 MB of a job. But one reading can rewrite a chunk, and LMDB holds the new chunk in memory,
and the old one on the disk, until the commit. A follower applied 28 posts of one day of one detector, 479 KB in all, to a store of 2,000 detectors. A hub's store is about 30 times as large.

| | File | Peak anonymous memory |
|---|---|---|
| Before the job | 325 MB | 31 MB |
| One transaction | 650 MB | 391 MB |
| Fixed: the posts of a transaction cover at most 45 chunks | 348 MB | 76 MB |

`test_only_small_posts_share_a_commit` required a post of 5,469 chunks to share a commit. It now tests the same number of readings in one row.

**A clock that is behind can shorten the withheld past,** which is [PV6](bug-pv6-slow-clock-shortens-withheld-past.md). [PV4](bug-pv4-fast-clock-withholds-embeddings.md) also occurs while a neighbor answers, if the clock is less than a week ahead.

**The simulator failed seed 711248,** also before these changes. Its faulty sender flipped one bit of a corrupted embedding's id, and a second fault flipped it back. The true renewals then kept an absurd origin alive.
The id is now incremented. The other 1,499 schedules from seed 710000 with `--digest-model` passed, as did 1,500 with `--replicas`.

## Tried without a finding
- **Bursts under faults** (`experiments/group_commit_faults.py`). Four runs without replicas and two with three had 2,224 acknowledged posts, with duplicates, conflicts, malformed and abandoned posts.
  Workers and sites were killed, writes failed, and history files were damaged. Each export was right, and the replicas' records were identical although they had grouped the posts differently.
  Five of the runs then undid 25 posts. In one, two readings differed from the script's model, which was wrong: an undone post had only repeated them, so they were not in its change.
- **The cache of appended chunks.** 10,364 random posts, imports, deletions, undos, finalizations and expiries gave equal records with two alternating caches, as of two processes, and with none.
- **A failover just after `site update`.** Four runs had no 503 and no former detector in 4,575 responses. Each successor inherited a forecast, so the 170 responses with 503 of [RP55](bug-rp55-successor-serves-former-detectors.md) were not reproduced.
- **A restore with a wrong clock,** on real processes beside a serving neighbor. At a year ahead, 3 days behind and a year behind, the limit was the true time's origin.
- **The timeout of a block's write lock.** The block keeps its earlier inputs and the site its origin, and the step goes on. Under the bursts, 9 of 540 reads waited, and 3 more timed out.
  It does not explain the failures of P8 on a busy machine: the harness with 6 uneven sites failed 2, 4 and 0 of 15 cases, and none of its reads waited. Before these changes, it failed 0 and 5.
- **The replaced tests** of RP55 and the planted defect `waits-for-neighbors` are as strict as before. The ledger's tests no longer require recovery from a clock that was ahead without an answer, which is PV4.

## Not tried
A real upgrade from 0.6.0 with posts in the replicas' log, a power loss, and a site of 20,000 detectors.

## Second reading
Another model read 6e77291e and 63041cc4, and found no defect. The changed `test_only_small_posts_share_a_commit` is as strict as before: it has the same numbers of readings and the same expected groups.
On a replica, a job that exceeds a limit commits each post separately, instead of in several groups. That costs only time, which was not measured.
