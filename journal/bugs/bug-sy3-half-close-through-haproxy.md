# SY3: through HAProxy, a client that half-closes gets no answer

State: partly fixed

Found by the independent tester `serving-second`, a model. A regression of CN4's fix: 0 of 40 requests were answered.

**Cause.** `option abortonclose` applied to every backend.

**Fix.** It applies only to `POST` and `DELETE`, which have their own backend.

**The rest has no fix in HAProxy.** A close and a half-close send the same FIN, so HAProxy cannot repeat a post for one and not for
the other. It could tell them apart only by writing to the client, and it has nothing to write before the response.

**Why CN4's fix stays.** CN4 silently replaced a confirmed correction, for any client with a timeout and one paused replica. This fails at the
first request of a client that half-closes, such as `nc -N`, and confirms nothing. A replica still answers such a client.

**Test.** `test_a_client_that_half_closes_gets_its_answer`, whose case `POST` is expected to fail.
