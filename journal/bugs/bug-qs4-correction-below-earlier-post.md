# QS4: A confirmed correction gets a stamp below the post that it corrects

State: fixed

Found by the independent tester `links`, a model (`links/correction_below_earlier_post.py`). A client gave up a post and sent a correction, and another feed posted just after it. The first post's values stayed in 18 of 20 runs.

**Cause.** A post got a stamp just below all later arrivals. But posts of different detectors commit concurrently, so the other feed's stamp could be below the first post's.

**Fix.** A post's stamp is above that of every earlier post with which it may have a common reading, including one that failed with an unknown stamp. If a later such post lies below those, it gets 503.

**Cost.** The detector ids of the last 10 minutes' posts stay in memory, at most 16 MB. Beyond that, the posts that arrived before the forgotten ones get 503.

**Test.** tests/storage/readings/test_posts.py: `test_correction_follows_a_post_that_another_feed_has_overtaken`.
