# RP5: a rolled-back voter elects a trainer without confirmed changes

State: fixed

Found by the independent tester `known`, a model. One voter was rolled back in place while the only other holder was
paused. The site went on without 10 readings, a deletion, a revocation and a new token, and the merge brought back only
some.

Cause: A restarted voter counted in a majority after 3 s, and nothing on a disk tells it from an older image.

Fix: A voter counts in a majority only while it is verified: it has caught up, and has lost no write since. Each log
write has a number, which goes to a witness file under `/dev/shm` after the sync and before the acknowledgment. A log
that matches its witness stays verified across a restart of the process. Any other voter counts only in an election of
all voters. An unconfirmed log continues from a random number, so that no other image matches later. The witness is
named after the replica's key and name, not its directory, so that a disk which was swapped out and back does not match
either.

A replica whose committed entries the leader lacks, as after a rollback of all voters, keeps its readings and files in
`state/diverged/` and reports `replica_diverged`.

Costs: with one of three voters down, a reboot of another stops the site until the first returns or `replica recover`
runs. The first start after the upgrade needs all voters. A resumed snapshot of a machine's memory includes the witness,
and is not noticed.

The simulator and `verification.commands` have no excuse for rollbacks any more, and both mix them with changes of
members.

Test: `tests/end_to_end/test_replica_recovery.py::test_site_waits_for_the_last_holder_of_rolled_back_changes`.
