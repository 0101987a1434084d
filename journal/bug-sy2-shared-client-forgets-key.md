# SY2: with a shared client, a repeated post lost its key and overwrote a correction

State: fixed

Found by the independent tester `serving-second`, a model. A remainder of CN1.

**Cause.** The client kept the key of one failed post, which any thread's post replaced.

**Fix.** It keeps one per thread. A repetition from another thread gets a new key, since it may be a deliberate return to an earlier value.

**Test.** `test_a_post_of_another_thread_does_not_discard_the_key_of_a_failed_one`.
