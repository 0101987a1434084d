# SW6: the second of two pipelined posts was stored after its client had timed out

State: fixed

Found by the independent tester `serving-review`, a model. A remainder of SY7, which 0.5.0 has too.

**Cause.** A pipelined request's wait counted from the previous response, so its client seemed to have only half-closed.

**Fix.** Once a client has timed out on any request, a replica drops the connection's later changes too. The first fix recorded only a timeout on a
change in the worker. The fixer `serving`, a model, showed three more cases by a test: a `GET` in the worker, and a `GET` or a post that waits for a lease.
With three running replicas and a `GET` in a paused worker, 5 of 5 corrections were lost before that, and none after.

**Cost.** At a replica, two `getsockopt` calls per request that waits.

**Tests.** `test_pipelined_post_of_a_client_that_has_timed_out_is_not_stored` and `test_post_behind_a_request_that_has_timed_out_is_not_stored`.
All three cases of the second failed before the second fix.
