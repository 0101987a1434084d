# WK16: A post that got 500 for lack of a thread is stored later

State: fixed

Found by the independent tester `uptime`, a model. It replaced a later correction.

**Cause.** `ThreadPoolExecutor.submit` queues its item before it starts a thread, and keeps it if that fails.

**Fix.** The channel cancels such a call before it reports the error.

**Cost.** None measured.

**Test.** tests/ipc/test_channel.py: `test_call_that_failed_for_lack_of_a_thread_does_not_run_later`. The script is `uptime/failed_post_applied_later.py`.
