# SY7: a post in a stalled worker was stored although its client had left

State: fixed

Found by the independent tester `serving-second`, a model. A remainder of CN4, which 0.5.0 has too. A client gave up on a post, and corrected it
at another replica.

**Cause.** The server looked at the connection only before it passed the request to the worker.

**Fix.** The server is the process that proposes the change, so it looks again right before each proposal, also to a new trainer. It drops a post
or annotation whose client has reset the connection, has closed it over 0.1 s after the request, or has got a 503. A stall of the worker cannot
fall between that look and the proposal. Only a post's first operation is checked, since the others have its stamp. A site without replicas orders
its posts by arrival.

A replica's first look now uses the 0.1 s too, since it had missed server pauses of under 2 s. Both count from the kernel's time of the last data. Counting
from the server's own times still lost 9 and then 5 corrections in the following runs.

Six feeds with timeouts of 0.2 to 1.5 s corrected each post at another replica, in runs of 70 s with random pauses:

| Paused | Lost corrections per timeout, before | Now |
|---|---|---|
| Workers | 53 of 76 | 0 of 69 |
| Servers | 14 of 70 | 0 of 227 |

**Limit.** A proposal that has been sent cannot be recalled, such as one in the socket of a briefly paused trainer. And after a server's pause of under 0.2 s (SW2), a request whose last bytes or TLS
`close_notify` arrive with the FIN looks like a new one of a client that half-closes ([ST30](bug-st30-late-post-at-another-replica.md)).

**Cost.** One `getsockopt` per look. A replica no longer stores a post whose parsing has outlasted its timeout.

**Tests.** tests/end_to_end/test_abandoned_requests.py, `test_post_that_timed_out_during_a_short_pause_is_not_stored` and
`test_abandoned_request_is_not_proposed_to_the_next_leader`.
