# SZ2: `splitcast feed` reverted a correction if an outage outlasted the interval

State: fixed

Found by the independent tester `last-serving`, a model. 0.5.0 has it too.

**Cause.** A retry included the readings that had become due, so the site took it for a new post.

**Fix.** A retry has the same span of time.

**Test.** `test_retry_is_a_repetition_although_more_readings_are_due`.
