# Every change goes through the log

The merging of hand edits that this entry describes was deleted in 0.7.0; see documents-by-command.md.

## Problem

In release 0.4.0 a command rewrote a local file and exited with 0. A thread later proposed the whole file, and of two
edits the second was renamed to `.rejected` with no problem in the status. A stopped replica queued changes of readings
that were planned on its stale store. A follower whose disk was full, whose `region.toml` was invalid, or that had just
started accepted revoked tokens. A site without replicas lost one of two concurrent token commands too, since only
annotations took a lock.

## The state and its commands

| Option | Verdict |
|---|---|
| One command type per action (add a token, block, ...) | Not built. Eleven commands would each need a second implementation in the state machine, and a hand edit a twelfth. |
| Whole files with compare-and-set, and a retry in the command | It fixes the races, but after a rollback a file cannot say whether a token is missing because it was revoked or because it was never added. |
| **Keys with the position of their last change, and one compare-and-set on the whole version** | Chosen. A conflict costs one more round trip, and commands are rare. |

Commands were not rewritten. `edit_site` renders the committed files into a temporary directory, runs the function that
a site without replicas runs under its lock, and commits the difference. A rotation of the peer key, which changes
four files, thus became atomic without any code of its own.

The configuration lives in the log's base, like the group, so the server applies it without its worker.

A hand edit is compared with the state from which the file was last written. The first version compared values only.
After a crash between the commit and the record of that state, it would have proposed a new token again after its
revocation, so the record also has the configuration's history. An edited file must be unchanged for 0.2 s, because an
editor that truncates `annotations.toml` first would otherwise delete every annotation.

## Access leases

"A command that succeeded holds on every replica that answers" needs a lease. Three designs were worked through:

| Design | Why not |
|---|---|
| The read lease doubles as the access lease | It does not exist while the site recovers, or for 10 ms in every step. |
| A lease in each heartbeat, valid once the follower has applied the commit index | A follower with a full disk, or one that needs a snapshot, could accept no token. The lease would also be one heartbeat older than the read lease, which adds 0.27 s to the serving gap. |
| **The leader answers each acknowledgment with a lease, and adds the configuration if the follower has another version** | Chosen. The two grants share one write, so they add no wake-up. |

One exception is deliberate. Without a lease, `/v1/status` and `/metrics` still answer the site's unnamed tokens, since
0.4.0 documents `replica_no_majority` there and the doctor reads it. A rotated read token can therefore read the
status of a cut-off replica, but no forecast and no reading.

## Results

| Case | 0.4.0 | Now |
|---|---|---|
| Two revocations on two followers, or one at a stopped replica | One is lost | Both hold |
| A replica restarts after a revocation | Accepts the token for 0.9 s | 401 from its first answer, in 662 of 662 |
| A revocation while a follower's disk is full | Accepted until the repair | 401 |
| Import, restore or deletion at a stopped replica | Destroys later posts | Refused |

`python -m verification.commands` checks the same from outside. Against 0.4.0, with one kill and one pause, 299 of 950 answers about
tokens and 188 of 2,048 about annotations contradicted a command that had succeeded. Against this design, with 24 faults, none of
163,749 did. The author of that check also wrote the design.

## Upgrade

Replicas of two releases refuse each other. A rolling upgrade would need the old file synchronization to stay, which is the
defect. The migration is local and needs no agreement: each replica brings its files up to the end of its own log, and
the first leader's files become the configuration. That leader's log has every committed change. The old queue is committed
once, as 0.4.0 promised; each of its changes can be undone.
