# WK14: A paused child process stops the maintenance

State: partly fixed

Found by the independent tester `review`, a model. 280 detectors had no forecast after 90 s, and a changed annotations.toml was not read.

**Cause.** The maintenance thread waited for the builders without a limit.

**Fix.** The queue polls them between its pieces, and kills one that has not run or waited for a CPU or the disk for 15 s.

**Still open.** `posix_spawn` returns only after the child's `exec`, and holds the GIL. A child that is stopped within that millisecond hangs its parent until it continues. A plain fork would not wait, but is unsafe beside other threads. tests/test_release.py: `test_child_that_is_stopped_before_its_exec_does_not_block_its_parent` is expected to fail.

**Cost.** None.

**Test.** tests/worker/test_history_queue.py: `test_stopped_builder_is_replaced`. The script is `review/paused_builder.py`.
