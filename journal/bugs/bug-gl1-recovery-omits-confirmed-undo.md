# GL1: The remedy for an unapplied undo could omit an earlier, confirmed one

State: fixed

**Reproduction.** Under 0.6.0, r3 is stopped, and r1 and r2 confirm an undo from 77 to 10. They log a redo, and are killed before they apply it.
After the upgrade, r1 and r2 fail at the redo (entry 23) and r3 at the undo (entry 15). The message said to run `replica recover --accept-loss`
"on one". On r3, that omitted both, and the site exported 77.

**Cause.** A trainer that fails at an entry replaces no follower's stores, so the replicas stay at different entries. A serving-only replica
that alone has applied a command is the same case, since it never becomes the trainer.

**Fix.** The message and docs/replicas.md say which replica to recover: one without the error, or else the one that names the highest entry.
`replica recover` cannot enforce that, since no replica stores how much the others have applied.

**Test.** tests/compatibility/test_replica_log.py: `test_undo_that_no_replica_has_applied_stops_the_stores_until_a_recovery` checks the message.
