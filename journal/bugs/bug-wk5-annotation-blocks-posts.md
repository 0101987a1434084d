# WK5: An annotation of a past day makes the site refuse readings

State: fixed

Found by the independent tester `blocks`, a model. 50 of 80 posts got 503, and none was confirmed for 30 s.

**Cause.** The request screened all blocks of the annotation itself, as a job of the ingest queue.

**Fix.** A request applies recent annotations for at most 0.5 s, and leaves the rest to the `annotations` thread.

**Cost.** At a large site, the reply precedes the screening of a past annotation.

**Test.** tests/worker/test_history_queue.py: `test_only_a_recent_annotation_is_screened_by_the_thread_that_declares_it`. The script is `blocks/annotation_blocks_posts.py`.
