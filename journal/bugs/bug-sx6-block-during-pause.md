# SX6: a resumed site sent a frame to a neighbor that was blocked meanwhile

State: fixed

Found by the independent tester `serving-changes`, a model: in 7 of 8 attempts.

**Cause.** The worker ran its overdue step before the server had read the files.

**Fix.** Before each step, the worker checks site.toml with one `stat`, and applies new blocks itself.

**Test.** `test_block_does_not_wait_for_a_paused_server`. The tester `serving-followup`, a model, saw that the first fix missed a block beside an
approval: `test_worker_applies_a_block_that_comes_with_an_approval`.
