# QN1: A post that was abandoned in the request queue overwrites its correction

State: fixed

Found by the independent tester `flood`, a model, with `flood/queued_post_overwrites_correction.py`. Under a flood of health checks, a feed timed out, closed its HTTPS connection, and sent a correction.
The abandoned post then replaced 21 of 40 confirmed corrections. No release had the queue.

**Cause.** A post is queued once 64 urgent requests have skipped the queue in one iteration. Nothing recorded since when it had waited, so the server asked the kernel for the time of the last input.
That was the client's `close_notify`, so the timeout looked like a half-close, and the post got the arrival time of the correction. The response to a queued request also restarted the wait of a post that was pipelined behind it.

**Fix.** A connection records the start of its wait when it enters the queue, and whether its client has timed out when it leaves it, as for every other wait.

**Cost.** One clock reading for a queued request that is answered from the cache, and up to two system calls for any other.

**Test.** tests/http/test_request_queue.py: `test_post_that_timed_out_in_the_queue_is_not_stored`. The script now loses 0 of 40.
