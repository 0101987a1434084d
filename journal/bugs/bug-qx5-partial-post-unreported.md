# QX5: A bulk post that ends at its deadline overwrites readings without a report

State: fixed

Found by the independent tester `stamps`, a model (`stamps/partial_post_unreported.py`). Such a post gets 503, and `site changes` lists what it has overwritten. The site neither logs that nor reports `readings_overwritten`.

**Cause.** `PostWriter.store_post` raises at the deadline, so `ReadingService.store_post` passes no result to its observer.

**Fix.** The error carries the result so far, which the observer gets without the rows' counts.

**Cost.** None.

**Test.** tests/worker/endpoints/test_queued_posts.py: `test_post_that_ends_at_its_deadline_reports_overwritten_readings`.
