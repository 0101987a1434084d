# CM6: posts that could not be stored raised no problem

State: fixed

Found by the independent tester `commands`, a model: every post got 507, and `site doctor` found nothing.

**Cause.** Only the maintenance pass reported `reading_store_failed`, and it rarely writes.

**Fix.** The server reports a post's 507 until another post is stored, for at most 15 minutes.

**Test.** `test_post_that_cannot_be_stored_is_a_problem_until_one_is_stored`.
