# QT15: A forked process can hang when it closes a client

State: fixed

Found by the independent tester `gaps`, a model, in the fix of [QP6](bug-qp6-forked-client-shares-connections.md). With 4 busy threads in the parent, 3 of 2,300 children hung in `close`.

**Cause.** A thread of the parent held the executor's lock at the fork, and only a request replaced that executor. The lock of the failed posts had the same flaw.

**Fix.** `close` replaces it too, and the failed posts have one lock for each process.

**Cost.** One `getpid` and one new lock for each post.

**Test.** tests/client/test_client.py: `test_forked_process_waits_for_no_lock_of_its_parent`, which failed before, and `gaps/forked_close.py`.
