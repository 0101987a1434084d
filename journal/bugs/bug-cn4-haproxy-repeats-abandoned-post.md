# CN4: HAProxy repeated a post after its client had left, over a confirmed correction

State: fixed

Found by the independent tester `connectors`, a model, with one paused follower.

**Causes.** HAProxy retried at 6 s, whether or not its client still waited. Without that retry, the follower stored the first attempt when it resumed.

**Fix.** `option abortonclose`. A server rejects a POST or DELETE whose client closed the connection over 1 s ago, or while the request
waited for a lease. A post's order of arrival is that of its first byte, so a short correction cannot overtake a long body.

**Failed attempts.** In the backend alone, the option has no effect on a request that arrives in one segment. `http-server-close` made the
script pass only because its post no longer reached the paused replica.

**Cost.** A client that half-closes its connection gets 503 after such a wait, and through HAProxy [no answer](bug-sy3-half-close-through-haproxy.md).

**Tests.** `test_a_post_is_not_repeated_after_its_client_has_left`, `test_post_that_its_client_abandoned_during_a_pause_is_not_stored` and
`test_a_long_post_arrives_before_one_that_begins_during_its_body`.
