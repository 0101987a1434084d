# SV30: slow restarts, floods, and outages that need an operator

State: partly fixed

Collected from earlier journal entries by the independent tester `known`, a model.

| Case | State |
|---|---|
| Restarts, posts and steps are slow on saturated CPUs | A limit of speed; unchanged |
| A spinning worker is replaced after 120 s of CPU, and one that waits for the disk never | Unchanged. A start takes up to 41 s, and a successor would wait for the same disk. |
| A restart on a full disk answers 503 | Fixed, after 3 of 3 restarts on a full ext4 disk showed it. `state/reserve` holds the space for a process's first commit, is released if that fails, and is allocated again after it: `test_site_that_restarts_on_a_full_disk_serves`. |
| A restart on a disk that refuses every write answers 503 | No fix; see below. `test_site_that_restarts_on_a_failing_disk_serves` is expected to fail. |
| State that is lost at every site needs `site force-recovery` | Unchanged |
| Failed requests in one run on one-core machines | Not reproduced |

A site whose disk refuses writes could serve only the step s that it reads. Take two runs in which it is cut off from its neighbors at s. In one it
crashes at once. In the other it serves on, and then restarts from a read-only snapshot of s. Its disk, clocks and neighbors' records are the same
in both, and serving s breaks P5 in the second, with right clocks. So it answers 503 until a commit succeeds. Replicas avoid the outage.
If only the worker restarts, its server knows the served step, and [the new worker forecasts from it](bug-qa3-full-disks-freeze-origin.md). If the disk holds a later step whose flush failed, the last forecast stays instead.

Two related defects of deploy/ were found by reading and changed, without a test on the real programs: the systemd unit stopped the
server when the kernel killed the worker for memory, and HAProxy gave a large post 6 s instead of 60.
