# HS1: An abandoned post overwrites its client's correction

State: fixed

Found by the independent tester `serving`, a model. One of two server processes was paused for 0.9 s. The export had the abandoned value in 5 of 5 rounds.

**Cause.** Posts take effect in the order of their arrival, which was taken when a process parsed them. The strict test for a client that has left applied only with replicas.

**Fix.** The arrival is the time at which the kernel received the request's last byte, if that is earlier. The kernel counts in ticks of up to 10 ms, so 11 ms are added: without that, a post could be dated before the previous post of the same client. Every site now drops a change whose client has waited and then closed, and a site with several processes looks for pauses every 0.1 s.

**Cost.** One `getsockopt` for each request that waits, and ten wake-ups a second in each process of a site that has several. A client that half-closes over 0.1 s after its post gets 503 if the post has not begun by then, as at a replica.

**Test.** tests/http/test_listener.py: `test_posts_are_ordered_by_their_arrival_in_the_kernel` and `test_post_that_timed_out_during_a_short_pause_is_not_stored`. serving/abandoned_post_overtaken.py fails before and passes after.
