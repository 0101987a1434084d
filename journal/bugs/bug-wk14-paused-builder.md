# WK14: A paused child process stops the maintenance

State: fixed

Found by the independent tester `review`, a model. 280 detectors had no forecast after 90 s, and a changed annotations.toml was not read.

**Cause.** The maintenance thread waited for the builders without a limit.

**Fix.** The queue polls them between its pieces, and kills one that has not run or waited for a CPU or the disk for 15 s.

`os.posix_spawn` returns only after the child's `exec`, and holds the GIL, so a child that was stopped within that millisecond hung its whole parent.
`system/spawn.py` calls the C library's function instead, which releases the GIL. After 0.1 s, another thread continues the stopped children that are newer than itself.

A plain fork would not wait, but is unsafe beside other threads. `subprocess` releases the GIL only in later versions of Python 3.11. Spawning on the other thread would end the child with that thread, by its parent-death signal.

**Cost.** One short-lived thread per new interpreter. Such a stop still delays the calling thread by 0.1 s or a little more.

**Test.** tests/worker/test_history_queue.py: `test_stopped_builder_is_replaced`; tests/test_release.py: `test_child_that_is_stopped_before_its_exec_does_not_block_its_parent`.
The latter used to patch `os.posix_spawn` and to block the child on a FIFO. It now stops a real child before its `exec`, and times out on the old code. The script is `review/paused_builder.py`.
