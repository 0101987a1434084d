# SW3: `splitcast feed` reverted a correction if over 100 rows of a batch were rejected

State: fixed

Found by the independent tester `serving-review`, a model. A remainder of SZ2, which 0.5.0 has too.

**Cause.** To learn the rejections that a reply omits, the feed posted the remaining rows again, as a new post.

**Fix.** Those requests are dry runs. If one accepts another number of rows than the post did, the batch is not logged as acknowledged.

**Test.** `test_batch_with_more_rejections_than_a_reply_names_is_stored_once`.
