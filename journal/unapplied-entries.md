# Log entries that a store cannot apply

## An undo or restore of release 0.6.0

Release 0.6.0 joined consecutive overwriting posts into one change, and its restore could replace values. A replica that had logged
such entries, and not applied them, applied them by the new rules after the upgrade. If it became the trainer, its store replaced the others.

The 0.6.0 fixture reproduces it when r1 and r2 get the store of the lagging r3, and r3 the current one: all three then exported 77, where
0.6.0 had confirmed the undo to 10 (`test_lagging_replica_gets_the_same_readings_changes_and_tokens[True]`).

A command is confirmed only after a store has applied it durably. So the right result exists on some replica, or nobody was told of it.

| Option | Why not |
|---|---|
| Apply such entries by the old rules | It needs the runs, the joined repetitions and the whole former restore, which the new rules were meant to remove. |
| Vote only for the replica that has applied most | The longest log and the newest store may be on different replicas, and then nobody wins. |
| The store with the highest `legacy_index` always wins | One that returns after days would replace stores that users have since changed, or would need a snapshot from them. |
| Refuse to start with such an entry in the log | A lagging replica gets the entry only after its start. |
| **Never apply such an entry** | Chosen. It needs no new message or stored state, since the entry stays in the log. |

The job fails, so the replica hands over as for a failed disk, and then takes the trainer's snapshot because their `legacy_index` differs.
A trainer announces its `legacy_index` only once it has applied every inherited entry. Otherwise the only current store could be replaced
before the trainer fails. If no replica has applied the entry, `replica recover --accept-loss` omits it.

Limits:

- The operator must choose the replica for that recovery by the entries that they name ([GL1](bugs/bug-gl1-recovery-omits-confirmed-undo.md)).
- Unapplied posts are still applied, since a feed may be posting when a site is stopped. Their readings are the same, but each is a change of its own.
- The problem is `replica_disk_failed`, with the real cause and remedy in its message.
- A site whose replicas were all killed in the middle of an undo needs that recovery, and must add its other replicas again.

## A post that does not fit

With a map of 8 MiB and three replicas, the first post that did not fit stayed in the log and was retried for ever. Retention waited behind it.
The failure cannot be the entry's result, since the page layout differs among replicas. So posts and imports are refused before they are logged,
once the pages in use take 7/8 of the map. After retention, the test's site took posts again (tests/replica/test_full_store.py).
Fragmentation, or undos and deletions, could still use up the last eighth; that was not provoked.

## Size of the package

Branch coverage of storage/ under its own tests showed no dead branch: the lines that they miss are error paths, or belong to replicas and
running sites. A search for repeated lines found no logic to share. So only the gap filling for former restores was removed.
