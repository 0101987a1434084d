# QY1: A feed that answers 404 to a range without records is requested for ever

State: fixed

Found by the independent tester `windows`, a model, in the fix of [QT11](bug-qt11-unbounded-reply-closes-gap.md). It was a regression. The feed got 70 requests per minute.

**Cause.** Once a feed had accepted one window, no reply up to the present could close a refused one.

**Fix.** Only refusals in a row count, at any feed. After two, such replies close the gaps that remain, and the next gap starts with windows again.

**Cost.** A feed that also cuts off its replies can lose the rest of those gaps. That causes `source_dropped` only if the reply lacks its oldest rows.

**Test.** tests/sources/test_catch_up.py: `test_gap_closes_at_a_feed_that_refuses_a_range_without_records`.
