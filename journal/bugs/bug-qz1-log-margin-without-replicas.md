# QZ1: A site without replicas refuses posts to keep space for a log

State: fixed

Found by a developer, a model, in a rerun of `uptime/screening_save_fills_disk.py`. With 15 MB free, a post of 1,350 rows got 507. It is a regression from the fix of QF6.

**Cause.** Every site kept the margin for a replica's log.

**Fix.** Only a replica and its commands keep it.

**Cost.** None.

**Test.** `test_posts_leave_disk_space_for_a_finalization` in tests/storage/readings/test_retention.py, and that script.
