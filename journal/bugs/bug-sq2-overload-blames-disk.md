# SQ2: a site on an overloaded CPU reported `slow_disk`

State: fixed

Found by the independent tester `serving-check`, a model, in 100 of 100 statuses. A regression of [AL4](bug-al4-stalling-disk-not-reported.md)'s fix.
Under a heavier overload it occurred before that fix too.

**Cause.** A commit's time includes the worker's wait for a CPU after its `fsync`, and all of it counted as waiting for the disk.

**Fix.** The monitor subtracts the run-queue time that the kernel reports for the thread during its commits. `splitcast_commit_seconds_total` still includes it.
Both variants of the tester's script now have no `slow_disk` in 100 statuses.

**Cost.** Two reads of `/proc/thread-self/schedstat` per step, of 14 microseconds each. On a kernel without that file, nothing is subtracted.

**Test.** `test_commit_that_waits_for_a_cpu_is_no_slow_disk`, which failed before the fix.
