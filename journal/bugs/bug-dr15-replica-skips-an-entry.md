# DR15: A replica skips an entry after an unexpected exception

State: partly fixed

Found by the independent tester `review`, a model. By reading: an exception at one replica alone left its store different for good, with no problem.

**Cause.** Any exception that was no storage error counted as one that every replica has.

**Fix.** The store records the last skipped entry, and the replicas exchange it with their applied index. One that has skipped an entry which another
voter has applied treats its stores as corrupt, hands over, and gets a snapshot.

**Cost.** It answers from its store until the other's next flush, up to 10 s.

**Test.** tests/replica/test_faulty_replica.py: `test_replica_that_alone_fails_to_apply_an_entry_is_repaired`.

**Rejected.** Retrying the entry for ever: one post that raises at every replica would stop the site.  **Open.** An undo that release 0.6.0 has
logged, and that no replica has applied before the upgrade, still needs `replica recover`. Applying it needs that release's rules.
