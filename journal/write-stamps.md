# Write stamps

## Problem

The reading store did not know when a value was written, or by what. Retries, undo and restore guessed that from values, from the position
of layers that were merged after 90 days, and from the version counters of different histories. Parts of intervals were kept beside the
layers, and followed none of their rules. About twenty of the bugs ST1 to ST40 came from this.

## Design

- Each value, part and tombstone has a **stamp**: the operation's wall time, or the store's last stamp plus a step if that is higher. Its
  lowest bit says whether a post wrote it. Stamps are run-length encoded.
- A chunk's readings are a function of its layers: in each cell, the highest stamp among the layers that are not undone. Parts are layers
  too, and their sums are derived. A whole value that contradicts a complete sum adds a barrier, which invalidates the older parts.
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

A barrier is decided when a whole value is written, from the parts that the store has then. The union of two stores therefore lacks some, and
three rules for adding them afterwards each failed in another case (ST47, SG1, SH4, SJ1, SJ2). A right design derives them from the union: for each
whole value, sum both sides' parts with earlier stamps, and put a barrier at its stamp if that sum is complete and differs. That needs the parts as
they were at that stamp, which a layer discards when one is replaced. Its test must compare with a second store that lost nothing. The model
test copies the present rule, so it cannot find these faults.

## Checks

tests/storage/test_store_model.py compares the store with a list of writes after each of 60 random steps: posts, parts, repeated keys,
imports, deletions, undo, redo, finalization, backups, and restores after damage, loss and rollback. All of its 12 seeds fail on 0.5.0. Of the first 200 seeds, four
failed because of the model: three repetitions whose cell a later post of the same change had replaced, and one fault that emptied a store.

It missed SE3 and SE4, so it now also splits and interrupts posts, corrects a growing file, corrupts records of each kind, and posts
with a clock that is ahead. That found ST43, and faults in the first fixes of SE4, ST41 and ST42. `REGRESSION_SEEDS` keeps those seeds.
