# Write stamps

## Problem

The reading store did not know when a value was written, or by what. Retries, undo and restore guessed that from values, from the position
of layers that were merged after 90 days, and from the version counters of different histories. Parts of intervals were kept beside the
layers, and followed none of their rules. About twenty of the bugs ST1 to ST40 came from this.

## Design

- Each value, part and tombstone has a **stamp**: the operation's wall time, or the store's last stamp plus a step if that is higher. Its
  lowest bit says whether a post wrote it. Stamps are run-length encoded.
- A chunk's readings are a function of its layers: in each cell, the highest stamp among the layers that are not undone. Parts are layers
  too, and their sums are derived. The newest whole value invalidates the older parts if it contradicts their complete sum.
- Tombstones stay after the undo period, and so does the final state of each change.
- All operations and attempts of a request write with the stamp of the first.
- A restore is the union of two stores' layers, sent as ordinary operations. One path serves an intact, rolled-back, new or salvaged store,
  on a stopped site or on replicas. Its preview runs the same code on a copy.

## Options that were not built

| Option | Why not |
|---|---|
| Commit counters in place of times | A rolled-back copy has the id of its original, so it needs a new id at each start. It shows that two writes are concurrent, but not which one is later. |
| A log of writes per chunk | A feed that posts each detector alone has 160,000 writes per chunk at 5,000 detectors. |
| Storing the sums of parts when they are posted | An undone part stays in a sum that a later post has completed. |
| Converting the whole store at the upgrade | It needs a long transaction on each replica. Deriving stamps from a chunk's version when it is read needs none, and works for backups. |

## Costs

CPU time of one operation for 50 detectors and three quantities, from one run each on a loaded machine:

| Operation | 0.5.0 | Now | Stored bytes |
|---|---|---|---|
| A live post | 0.53 ms | 0.59 ms | +2% |
| A post of 30 s parts | 1.0 ms | 2.9 ms | three times the readings, now for as long as those |
| A post of one detector | 0.7 ms | 1.6 ms | twice |
| An import of 30 days | 0.21 s | 0.42 s | +0.2%; finer rows are stored too |

## Limits

- After a clock was ahead, stamps stay ahead until that time. Within one store that changes nothing. A restore first moves the writes
  that came after such a backup above its stamps (ST41).
- Format 2 left no trace of deletions and undone imports that it had finalized, so an older backup still brings those readings back.

## Parts across a restore

At first a barrier was stored when a whole value was written, from the parts that the store had then. A restore, an undo or a retry changes
those parts afterwards, and three rules for adding the missing barriers each failed in another case (ST47, SG1, SH4, SJ1, SJ2, ST52).

Now the barrier is derived whenever a chunk is computed: the newest whole value is compared with the parts as of its stamp. A layer therefore
keeps a replaced part while it is the last one before some layer's whole value. Only deletions and format 2 store barriers.

| Option | Why not |
|---|---|
| Every whole value invalidates all older parts | It needs no history, but a part could no longer correct an interval whose sum was posted too. |
| Replay all whole values and parts | The history has no bound, and a store without parts would have to keep it for a later restore. |

So an earlier correction is forgotten if the newest whole value agrees with the parts again. One decision is still stored: a retry that finds
a later sum adds an exemption, because it must replace nothing that was written since (ST45).

With 50 detectors, in three alternating runs on a loaded machine, a post of parts takes 2.0 to 2.6 ms (before: 2.7 to 3.3). If a whole value
corrects every sum, a post takes 6.3 to 9.8 ms (before: 4.7 to 6.1).

## Checks

tests/storage/test_store_model.py compares the store with a list of writes after each of 60 random steps: posts, parts, repeated keys,
imports, deletions, undo, redo, finalization, backups, and restores after damage, loss and rollback. All of its 12 seeds fail on 0.5.0. Of the first 200 seeds, four
failed because of the model: three repetitions whose cell a later post of the same change had replaced, and one fault that emptied a store.

It missed SE3 and SE4, so it now also splits and interrupts posts, corrects a growing file, corrupts records of each kind, and posts
with a clock that is ahead. That found ST43, and faults in the first fixes of SE4, ST41 and ST42. `REGRESSION_SEEDS` keeps those seeds.

Its rule for parts was a copy of the store's. It now replays the manual's rule over all writes, and 17 of its first 40 seeds fail on the stored
barriers, some of them only because of the forgotten corrections. tests/storage/test_parts.py needs no rule: it compares with a second store that lost
nothing, or never got the undone imports. Six of its 15 seeds failed on the stored barriers.

Seed 974 once failed because random ids decided which record it corrupted (4 of 24 runs). If that was the record of an undone and finalized
change, an older backup revived the change, and a newer one did not finalize it again. A later fix had removed that cause.
Of the five failures among the seeds 7000 to 8999 at ca07318, three were ST50 (7438, 8008, 8225). In 7842 and 8384 the model was wrong: it counted a
retried row as later than a backup's value, although its first attempt was earlier.

About one new seed in 700 still fails. The traced ones are ST46 (21190, 21777, 50137) and ST53 (dense 30967, and 50913 with a retried part).
In 50714 and 60193, the model lets a deletion cover a cell in which nothing was stored, and the store does not (SR2). After the fix of ST54, the seeds
60000 to 60999 passed, sparse and dense, except for 60193 and 60546 (ST46). Both also fail without it.
