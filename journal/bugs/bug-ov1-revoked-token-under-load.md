# OV1: An overloaded site accepts a revoked token

State: fixed

Found by the independent tester `overload`, a model. 160 of 160 requests that were sent after the revocation got a forecast.

**Cause.** The requests that waited for the reload were released after 1 s, with the previous tokens. A signal could also arrive between the test for a hold and the caching of a request's head.

**Fix.** Only the reload ends a hold, in the main server and in the extra ones. After 5 s, requests get 503 instead. A head that was cached during the signal is discarded. This also ends the exception for a stalled disk (KD41).

**Cost.** If a file in the site's directory changes and the disk then refuses reads for over 5 s, every request that needs a token gets 503 until it works again.

**Test.** tests/server/test_publishing.py: `test_slow_reload_refuses_requests_instead_of_accepting_the_previous_tokens` and `test_change_of_the_tokens_during_a_request_leaves_no_cached_head`. overload/revoked_token_under_load.py did not show the bug on this processor with its default load. With `BUSY_PROCESS_COUNT=8`, 0.7.0 accepted 80 of 160 requests, and the fix none.
