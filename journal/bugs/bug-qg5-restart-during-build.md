# QG5: A restart shortly after a deletion serves `null`

State: fixed

Found by the independent tester `queue`, a model, in [the history's queue](../history-queue.md) before its release. All 3,000 detectors were `null` for 3 s.

**Cause.** A build deleted the block's files first, and took a new index as the sign of its end.

**Fix.** The files stay until the builder replaces them, which the index's inode and time show. The new data file is written under another name first; without that, one block was still `null`.

**Test.** tests/worker/test_history_queue.py: `test_restart_during_a_build_loads_the_previous_file`. The script is `queue/restart_during_build.py`.
