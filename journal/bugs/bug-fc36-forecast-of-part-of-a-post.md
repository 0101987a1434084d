# FC36: a forecast or an embedding had only a part of a post

State: fixed

Found by the [review of late steps](step-review.md#left-as-it-is): 2 of 1,033 recomputed responses differed by up to 0.015 vehicles.

**Cause.** The model read a block without a lock, while a post wrote its rings, its causes, the means of each quantity and its `latest_timestamp` one after another. A block is read only when it is outdated,
but a new origin makes all blocks outdated, and the first block that gets a minute's readings moves the origin. So the step thread read the second block just as the post wrote it.
A test that pauses the post there gets the new values with the old `latest_reading`. The record of the two responses was not kept, so that this was their cause is inferred.

The site's `latest_reading` had the opposite fault. It was that of the first block which had the post, although the others lacked it.

**Fix.** A block's inputs, typical values and flags are read under its write lock. The step thread waits for that lock for at most 50 ms, after which the block keeps its earlier inputs, and the site its origin.
The site's version and `latest_reading` advance after a post's last block. An import by another process is not grouped like that, since its pass would hide the posts that arrive meanwhile.

| Rejected option | Reason |
|---|---|
| One lock for the whole site | A hub's step thread would block its posts for 0.1 s at a time. So blocks can still have different versions, as after two separate posts. |
| Reading without a lock, and again if a counter has changed | The step would take the GIL from the writer that it waits for. |

The adjustments of a disruption and the provisional corrections still read a few of the newest means without the lock. They reach no embedding.

**Tests.** tests/engine/test_concurrent_posts.py, of which two cases failed before.
Afterward, all 1,304 values matched in `verification.harness DIR --sites 6 --uneven --values no-fault=60 pause-tenth kill-workers no-fault=60`. At the earlier rate that is weak evidence.
That run shared two CPUs with other work, and P8 failed in 6 of 22 cases, with as few as 59% of the updates. No earlier version ran beside it.
