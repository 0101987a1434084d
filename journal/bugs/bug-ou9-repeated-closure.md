# OU9: A repeated closure is stored twice

State: fixed

Found by the independent tester `outputs`, a model. One copy outlived the deletion.

**Cause.** The id included the default start.

**Fix.** It omits that, and a repetition keeps the first annotation.

**Test.** tests/history/test_annotation_request.py: `test_repeated_closure_from_now_is_stored_once`.
