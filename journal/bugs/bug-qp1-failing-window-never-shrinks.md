# QP1: A gap is never filled at a feed that limits the range of a request

State: fixed

Found by the independent tester `borders`, a model. 3,963 of 5,490 readings were never fetched from a feed that answers 400 or 504 to ranges over 6 hours.

**Cause.** A window doubled after a quick reply, and shrank only after a timeout or an excessive size.

**Fix.** Each failure without `Retry-After` halves the window.

**Cost.** After an outage of the feed, the windows are small until they have doubled again.

**Test.** tests/sources/test_catch_up.py: `test_window_shrinks_at_a_feed_that_fails_for_long_ranges`.
