# QY4, QY5: A late feed is requested without pause after a short gap

State: fixed

Found by the independent tester `windows`, a model, in the fix of [QT2](bug-qt2-halves-stay-at-the-limit.md). It was a regression. A healthy feed got 25 to 50 requests per second (QY5), and one that sends whole days got 35 requests instead of 3 (QY4).

**Cause.** The missing end of a half was requested with the overlap, so its reply was the largest again, and was divided again. Replies beyond the requested range were divided too.

**Fix.** Missing ends have no overlap either, so each further request is shorter than its cause. No reply is divided that exceeds its range by more than the range's length.

**Cost.** None.

**Test.** tests/sources/test_catch_up.py: `test_catch_up_ends_and_is_complete_at_any_feed`, which bounds the requests at random feeds.
