# QU1: A step that is committed after an outage takes the origin back

State: fixed

Found by the independent tester `values`, a model, as a regression of [QA3](bug-qa3-full-disks-freeze-origin.md). When the commits resumed, all replicas of 1,100 detectors served the origin of the outage's start for 0.35 s.

**Cause.** The new engine's first step was prepared before the outage, and replaced the second engine's forecast at once. A large site needs several publications to move its origin.

**Fix.** The second engine's forecast stays until a step has its origin.

**Cost.** After such an outage, the served step and the use of neighbors resume one or a few steps later.

**Test.** tests/engine/test_large_changes.py: `test_step_that_was_committed_late_takes_no_origin_back`. The script is `values/origin_returns_after_outage.py`.
