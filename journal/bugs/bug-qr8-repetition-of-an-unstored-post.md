# QR8: The repetition of a post that was never stored replaces a correction

State: open, no fix is possible

A lead of the independent tester `record`, a model. Of 20 posts that their client abandoned at a follower, 4 were dropped. Their repetitions, with the same keys, replaced corrections that had been sent in between.

**Cause.** A key is recorded with its readings. Without a stored attempt, the repetition is the first post with that key.

**No fix.** If the first attempt is lost in the network, the site gets the same requests as from a client that sends the correction and then a newer value, which must be stored. A client cannot tell that loss from a dropped attempt.

**Not built.** A server could remember when it dropped a key, and order the repetition at that time. That covers only a repetition and a correction that are posted to the same process, while clients turn to another replica after a failure.
A dropped attempt's time is also unknown: it is dropped because it may have waited until after the correction.

The site reports `readings_overwritten`, and `site undo` brings the correction back.

**Test.** tests/worker/endpoints/test_readings_endpoint.py: `test_repetition_of_a_post_that_was_never_stored_keeps_a_correction`, an expected failure.
