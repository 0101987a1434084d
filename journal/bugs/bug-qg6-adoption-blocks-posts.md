# QG6: Live readings wait while a rebuilt block waits for an old annotation

State: fixed

Found by the independent tester `queue`, a model, in [the history's queue](../history-queue.md) before its release. It was a remark from reading the code: the tester's load did not show it, and only the test below does.

**Cause.** The adoption held the follower's lock while it waited for the block's copy.

**Fix.** It takes the lock of the copy first.

**Test.** tests/worker/test_history_queue.py: `test_post_does_not_wait_for_a_build_that_waits_for_the_copy_of_its_block`.
