# SV29: abandoned connections delayed the recovery from a pause

State: fixed

Found by the independent tester `known`, a model: 36 sites on one CPU answered after 8.7 s.

**Cause.** Only the HTTPS path discarded connections whose client had left.

**Fix.** The HTTP path closes an accepted connection that its client closed over 1 s ago.

**Cost.** That includes a client that only half-closed it and still waits.

**Test.** `test_requests_that_clients_abandoned_during_a_pause_are_not_answered`.
