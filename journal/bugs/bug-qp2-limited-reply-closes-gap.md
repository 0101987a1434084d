# QP2: A reply with only the newest rows, or the first detectors, closes its gap

State: fixed

Found by the independent tester `borders`, a model. 440 of 1,530 readings were lost without a problem.

**Cause.** The fix of [QE1](bug-qe1-limited-reply-closes-gap.md) covered only replies with the oldest rows first.

**Fix.** A reply is whole if another one has had more rows, whatever their order. The halves of any other reply go to the end of the gaps, and leave them when a larger reply arrives. A missing start of a window is requested like a missing end. Without `{{now}}` no request can select the rest, so a reply that lacks its oldest rows causes `source_dropped`.

**Failed attempt.** Requesting the halves at once repeated each window while the windows doubled, and `test_empty_body_does_not_close_a_gap` ran out of polls. Checking each live reply with the most rows repeated every update of a feed that publishes in batches.

**Cost.** At a feed without pages, the largest window of a gap is fetched twice, and so is a live reply that has the most rows so far, and advances by over two intervals, and over twice as far as usual, or as the clock. A healthy feed thus gets one request per poll as before, apart from a check of the first two updates after a start. [QT1](bug-qt1-filtered-rows-hide-the-limit.md), [QT2](bug-qt2-halves-stay-at-the-limit.md) and [QT11](bug-qt11-unbounded-reply-closes-gap.md) refine the rule.

**Test.** tests/sources/test_catch_up.py: `test_gap_is_filled_in_any_order_of_a_limited_reply`, `test_healthy_feed_gets_one_request_per_poll` and `test_rows_that_no_request_can_select_are_reported`.
