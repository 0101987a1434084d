# SV32: a site that resumed from a pause accepted a rotated token

State: fixed

Found by the independent tester `membership`, a model: 20 of 20 queued requests got 200.

**Cause.** The loop answered while a thread read the changed files.

**Fix.** The kernel's notice of a change is handled before any request. Requests that need a token then wait for the reload, for at most 1 s,
so that a stalled disk stops nothing.

**Cost.** Requests wait for one reload after each change in the site directory.

**Test.** `test_token_that_was_rotated_during_a_pause_is_refused`.
