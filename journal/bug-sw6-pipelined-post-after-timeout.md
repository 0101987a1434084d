# SW6: the second of two pipelined posts was stored after its client had timed out

State: fixed

Found by the independent tester `serving-review`, a model. A remainder of SY7, which 0.5.0 has too.

**Cause.** A pipelined request's wait counted from the previous response, so its client seemed to have only half-closed.

**Fix.** Once a client has timed out on a change, a replica drops the connection's later changes too. A timeout on a `GET` before them is not recorded.

**Test.** `test_pipelined_post_of_a_client_that_has_timed_out_is_not_stored`.
