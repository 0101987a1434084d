# SZ1: the Python client's kept key discarded a confirmed post

State: fixed

Found by the independent tester `last-serving`, a model. A regression of SY2's fix, in no release.

**Cause.** A new post that equalled its thread's last failed one got that one's key, and so took effect at that earlier time.

**Fix.** Keeping keys across calls is undone.

**Test.** `test_attempts_of_one_post_share_a_key_and_the_timeout_names_each_cause`, as in 0.5.0.
