# SF1: undoing a large post deletes what the corrected one has sent

State: fixed

Found by the independent tester `store-second`, a model.

- **Symptom:** 5,760 of 6,000 readings were deleted. A regression of SE4's fix.
- **Cause:** the operations before the first overwriting one took the request for a repetition.
- **Fix:** it is decided after the last operation. A first attempt, which applied the early operations again, left SG5.
- **Test:** `test_undo_does_not_depend_on_how_posts_are_split` in tests/storage/test_posts.py.
