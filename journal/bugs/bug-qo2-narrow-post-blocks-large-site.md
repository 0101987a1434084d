# QO2: A small post to many chunks blocks a large site's feed

State: partly fixed

Found by the independent tester `surge`, a model. At 20,000 detectors, one detector's day got 503, and so did the live feed (`surge/one_detector_blocks_feed.py`).
So did every post of a feed that repeats the last rows of 45 dead detectors (`surge/stale_rows_stop_feed.py`).

**Cause.** A post was split, and got its timeout, by its own size. Its cost is that of the whole chunks which it rewrites.

**Fix.** A post that touches over 80 MB of stored chunks is split at every 12 MB, with the newest part first, and ends after 55 s. The worker returns it to the server, which queues it as a bulk post.
Those times are part of the rows' digest, and a repetition takes them from the first attempt. Pulled readings are split alike.
The day was then confirmed in 7 s, while live posts took at most 0.3 s. The feed's posts were confirmed in 11 to 18 s, beside another hub on three cores.

**First attempts** estimated the chunks' size from the number of detectors (see also QS1). With a limit of four transactions' worth, 12 concurrent posts with 6 old rows each waited for one another in the bulk queue: 4 to 6.6 s instead of 1.5 to 2.9 s (`surge/concurrent_stale_rows.py`).

**Cost.** Such a post is parsed twice, and commits once per part. Every post passes through one more task in the server.

**Open.** An unchanged old row still rewrites its chunk, so a few hundred of them in different chunks exceed the bulk timeout too. Skipping it would be wrong: a repetition must outrank a redo and a delayed post.
Appending it needs appendices for split posts and for any number of chunks, which every reader would then have to merge. That was not built.
HAProxy sees only the small body, and so answers 504 after its attempts of 6 s, although the post is stored. A longer timeout for all posts would delay their failover from a paused replica.

A stream of posts just below the limit still takes all live slots: with one detector's 6 hours each second, 5 of 8 live posts got 503 (QX3, by the tester `stamps`, `stamps/medium_posts_stop_feed.py`).

**Test.** tests/worker/endpoints/test_readings_endpoint.py: `test_narrow_post_rewrites_few_large_chunks_at_once_and_the_newest_first`, `test_repetition_is_split_like_its_first_attempt`.
tests/http/test_job_queue.py: `test_small_post_that_writes_much_gets_the_bulk_timeout`. Expected failure: `test_repeated_rows_of_dead_detectors_rewrite_no_chunk` in tests/storage/readings/test_appendices.py.
