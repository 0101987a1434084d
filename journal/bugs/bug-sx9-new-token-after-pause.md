# SX9: after a pause, a post with the new token got 401

State: fixed

Found by the independent tester `serving-changes`, a model: 10 of 10 posts.

**Cause.** A body was authorized at the end of its head, without waiting for the reload.

**Fix.** During a reload the body is buffered, and the request is authorized afterwards.

**Test.** `test_post_with_a_new_token_waits_for_the_reload`.
