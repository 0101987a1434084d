# SY1: `splitcast feed` reverted a correction while it waited for a future row

State: fixed

Found by the independent tester `serving-second`, a model. A regression of CN6's fix, in no release.

**Cause.** It repeated the whole batch without a key.

**Fix.** Within one run, equal bodies have the same `Idempotency-Key`.

**Test.** `test_future_rows_are_sent_again_and_9999_is_no_error_code`.
