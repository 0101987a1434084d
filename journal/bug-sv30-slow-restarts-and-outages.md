# SV30: slow restarts, floods, and outages that need an operator

State: open, not reached

Collected from earlier journal entries by the independent tester `known`, a model.

| Case | State |
|---|---|
| Restarts, posts and steps are slow on saturated CPUs | A limit of speed; unchanged |
| A spinning worker is replaced after 120 s of CPU, and one that waits for the disk never | Unchanged. A start takes up to 41 s, and a successor would wait for the same disk. |
| A restart on a full disk answers 503 | Unchanged. The saved step may be below a served one, so P5 needs a new one. `test_site_that_restarts_on_a_full_disk_serves` is expected to fail. |
| State that is lost at every site needs `site force-recovery` | Unchanged |
| Failed requests in one run on one-core machines | Not reproduced |

Two related defects of deploy/ were found by reading and changed, without a test on the real programs: the systemd unit stopped the
server when the kernel killed the worker for memory, and HAProxy gave a large post 6 s instead of 60.
