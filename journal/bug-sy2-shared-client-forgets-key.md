# SY2: a repeated call of the Python client overwrites a correction

State: open, attempt failed

Found by the independent tester `serving-second`, a model. A remainder of CN1.

**Cause.** As in 0.5.0, each call has a new key. So repeating a failed call replaces what another client has posted since.

**Failed attempts.** Keeping the last failed post's key per client lost it among threads. Keeping it per thread discarded a confirmed post (SZ1).
A repetition and a deliberate return to the same values are the same call, so both are undone.

**Test.** `test_a_post_of_another_thread_does_not_discard_the_key_of_a_failed_one` is expected to fail.
