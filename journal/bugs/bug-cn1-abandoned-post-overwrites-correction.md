# CN1: a post that the Python client had given up overwrote a confirmed correction

State: fixed

Found by the independent tester `connectors`, a model, after a network outage of 15 s. 0.5.0 has it too.

**Cause.** After an ordinary `close`, the kernel kept retransmitting the request. The caller's repetition had a new key, so it did not
neutralize the first attempt.

**Fix.** The client and `splitcast feed` reset a post's connection when they close it, and the client interrupts its attempts when it gives
up. Keeping the key for a repetition was tried and undone (SY2).

**Limit.** Bytes that have left the machine cannot be recalled; [CN4](bug-cn4-haproxy-repeats-abandoned-post.md) has what the server does with them.

**Tests.** `test_a_post_that_timed_out_is_reset_instead_of_being_left_to_the_kernel`.
