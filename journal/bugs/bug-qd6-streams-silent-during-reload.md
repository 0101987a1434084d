# QD6: While a reload stalls, streams are silent and `/readyz` succeeds

State: fixed

Found by the independent tester `outputs`, a model. `outputs/stream_silent_during_reload.py` showed no event and no heartbeat for 22 s, while requests got 503.

**Cause.** The fix of OV1 removed the hold's timeout, and added a refusal only for requests with a token.

**Fix.** After that timeout, streams get `unavailable` and heartbeats, and `/readyz` gets 503.

**Test.** tests/server/test_stalled_reload.py, and `test_slow_reload_refuses_requests_instead_of_accepting_the_previous_tokens` in tests/server/test_publishing.py.
