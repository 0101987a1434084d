# SY3: through HAProxy, a client that half-closes gets no answer

State: partly fixed

Found by the independent tester `serving-second`, a model. A regression of CN4's fix: 0 of 40 requests were answered.

**Cause.** `option abortonclose` applied to every backend.

**Fix.** It is off for forecasts, streams and `/readyz`.

**Still open.** Other requests are aborted. A close and a half-close send the same FIN, so HAProxy cannot repeat a post for one and not for
the other. The option stays, because CN4 lost confirmed data silently, and this fails at once.

**Test.** `test_a_client_that_half_closes_gets_its_answer`, whose case `/v1/status` is expected to fail.
