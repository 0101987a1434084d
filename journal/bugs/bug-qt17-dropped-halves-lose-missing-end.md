# QT17: A reply that a feed has shortened loses its end

State: fixed

Found by the independent tester `gaps`, a model, in the fix of [QT2](bug-qt2-halves-stay-at-the-limit.md). 1,243 of 9,841 readings were lost at a feed that sends only the first hours of a range.

**Cause.** The halves of a doubtful reply stood for its missing end, and were dropped once another reply had more records.

**Fix.** Halves that are dropped give way to that end. Requesting both at once multiplied the requests at a tight limit.

**Cost.** None.

**Test.** tests/sources/test_catch_up.py: `test_missing_end_is_requested_although_a_larger_reply_follows`.
