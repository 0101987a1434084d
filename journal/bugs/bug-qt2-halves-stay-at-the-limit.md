# QT2: The halves of a reply stay at the limit if the overlap almost fills it

State: fixed

Found by the independent tester `gaps`, a model, in the fix of QP2. 150 of 4,050 readings were lost.

**Cause.** Each half had the overlap again, so the division ended at a quarter of it.

**Fix.** The halves divide the reply's whole range, have no overlap, and are divided down to two intervals, unless the feed does not keep to the range.

**Cost.** None; the halves are smaller.

**Test.** tests/sources/test_catch_up.py: `test_gap_is_filled_if_a_regular_poll_almost_reaches_the_limit`.
