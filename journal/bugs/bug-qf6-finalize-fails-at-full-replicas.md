# QF6: `site finalize` is refused when the disks of all replicas are full

State: partly fixed

Found by the independent tester `stores`, a model. A revising feed filled the disks of three replicas, and the command that should free space was refused with ENOSPC in `state/replication`.

**Cause.** The command needs entries in the log, which gets its reserve only for an engine's first step. The reserve of the reading store does not help the log, and a store under 4 MB, as in the test, has none.

**Fix.** A store refuses posts and imports while its disk has less free space than its own reserve, up to 64 MB, unless the file has that much in free pages. So a feed no longer takes the log's space, and the script passes.

**Cost.** One `statvfs` per post, and up to 64 MB less for readings.

**Open.** Other files can still fill the disks. So can a feed that posts to a replica with more room than the others, since only that one checks (`stamps/feed_fills_followers.py`). A reserve for the log would not last: the store never shrinks, and takes whatever space is released for its own reserve. Remove some of those files first.

**Test.** `test_posts_leave_disk_space_for_a_finalization` in tests/storage/readings/test_retention.py, tests/end_to_end/test_full_replica_finalization.py, an expected failure, and journal/experiments/finds/stores/finalize_fails_at_full_replicas.py.
