# Merging a log that a rollback has made diverge

This design is removed, and commit 02e13fc has its code. `bug-rp1-merge-reverts-undo.md` says why, and
`bug-rp5-rolled-back-voter.md` what replaces it.

## Problem

A voter's disk image is rolled back while the only other holder of some entries is paused. After 3 s the rolled-back voter
and the third elect a leader. When the holder returned, a snapshot replaced its ten acknowledged readings, and a revoked token
worked again. Waiting for the holder is safe, but then two of three replicas could never restart alone (`replication.md`).

## Noticing the divergence

Raft assumes that (epoch, index) identifies an entry. A rolled-back voter votes twice in one epoch, so the two branches
can have equal positions with different contents, and nothing notices.

| Epochs | Verdict |
|---|---|
| At least the Unix time | It also solves a rollback of all replicas. But one clock that was ahead turns it back into a counter. |
| A random increment in every election | Rival candidates then never share an epoch, and the loser deposes the winner: another 0.8 s in about one election of five (estimated, not built). |
| **A random jump only if no majority has caught up since its start** | Chosen. Without the jump the simulator loses a reading (`no_new_era` in `tests/replication/test_simulator.py`). |

The jump has a second use. A follower cannot know whether a conflicting entry was acknowledged. Merging every truncated
entry would bring back parts of failed imports after ordinary elections. A leader of the same era proves that the entry was never
committed, so only other eras cause a merge.

After a rollback of all replicas the trainer reads the epoch that its neighbors remember, and calls an election above it.
It does so only within its generation, or replicas that `replica recover` has excluded would take the site back.

## What is merged

The configuration has a version vector, so a merge is a pure function in the state machine, and a second holder's merge
changes nothing. Grants are reported and not repeated: while one was missing, `revoke-token` answered that no such token
exists.

Readings are merged store against store, because the lost entries may be compacted. The undo layers tell which of two values
is the later one. The merge is an import with the expected values, so a post between its plan and its commit wins.

The first plan merged the configuration before the snapshot, which needs no stored orphan. It deadlocks when the leader needs
the diverged replica for its majority.

## What the simulator found

| Schedules | Finding | Fix |
|---|---|---|
| 8 of 400 | The snapshot ended before the divergence, so the follower matched it, kept its log, and asked again for ever | A follower whose committed entry the leader lacks resets its log to any snapshot |
| 4 of 3,000 | The leader compacted past each snapshot before the receiver had reported it | A follower that needs a snapshot holds compaction back, up to 32 MB |
| 1 of 3,000 | In a founding group, a replica that had reset its log but had no stores yet was elected, and could not hand over | A handover needs only the leader's first commit |
| 1 of 10,000 | Of two voters, the removed one alone had its removal, so it neither campaigned nor voted | It gets that entry only after a majority of the new group has it |
| 1 of the next 10,000, which was stopped early | The removed voter had stopped answering, and the leader restarted before its commit of the removal was durable | A removed replica still takes entries |
| 1 of 10,000 | "A lost annotation is reported, not merged" | The check was wrong: the entry was an uncommitted duplicate, and the annotation had been removed since. It now applies to the changes that must hold. |
| 3 of 3,400 | A sole voter is never elected | The schedule was wrong: it had an unlimited restart grace |

Removing the merge of truncated entries went unnoticed for over 1,000 rollback schedules, since each lost 2 s of entries and so a
committed one. With losses of 0.1 and 0.3 s it is caught within 90 of them.

Schedules that lose entries have no change of members and no second disk fault. An image from before a change of members can
form a majority of the old group, and no merge repairs that.

## The seal

The change time of a file marked a copied directory, so `chmod -R` left two intact voters unable to elect. The seal is now the
file's inode and creation time. The price is that a copy written over the files in place is no longer noticed. It is then
treated as a rolled-back image, and so merged.
