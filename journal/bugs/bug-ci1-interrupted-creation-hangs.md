# CI1: `region create` can hang after SIGTERM or Ctrl-C

State: fixed

- **Found by** a run of the test suite.
- **Symptom.** `test_sigterm_removes_the_incomplete_region` hung once on a loaded machine. A stack dump showed both pool
  threads waiting for the lock of a semaphore.
- **Cause.** The KeyboardInterrupt was raised inside `ThreadPoolExecutor.submit`, after it had taken that lock.
- **Fix.** While a pool exists, the signal cancels its pending tasks, and the KeyboardInterrupt is raised after the pool
  has stopped.
- **Test.** `tests/cluster/test_workers.py`
