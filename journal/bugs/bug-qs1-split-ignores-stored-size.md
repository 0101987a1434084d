# QS1 to QS3: The split of QO2 slows posts to small or empty chunks

State: fixed

Found by the independent tester `links`, a model, in the first fix of QO2. One detector's 228 days at a hub became 10,000 operations, and blocked the feed after its timeout (QS1).
A post with one row on each of 20 days at a small site took one commit per row (QS2). A dry run of a bulk post kept the timeout of 5 s (QS3).

**Cause.** The cost of a chunk was estimated from the site's number of detectors, and only for a real post.

**Fix.** The split follows the sizes of the stored chunks. Such a post ends before its timeout, and a dry run gets that timeout too.

The first deadline counted from the start in the worker, so a post that had waited still outlasted its timeout (QS6, `links/waiting_post_stops_feed.py`). It now counts from the same time as the timeout.
The tester `stamps` then showed that other bulk posts block the feed alike (QX2, `stamps/large_posts_stop_feed.py`), so every bulk post has that deadline. One that needed 55 to 60 s now fails.

**Cost.** A post to more than four chunks looks up the size of each, twice.

**Test.** tests/worker/endpoints/test_readings_endpoint.py: `test_narrow_post_rewrites_few_large_chunks_at_once_and_the_newest_first`, `test_narrow_post_ends_before_its_timeout_blocks_the_feed`, `test_dry_run_gets_the_bulk_timeout_too`.
