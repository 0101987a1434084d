# QY2: A short gap leaves the windows of later gaps at a few minutes

State: fixed

Found by the independent tester `windows`, a model, in the fix of [QT5](bug-qt5-window-never-grows-back.md). It was a regression. An outage of 12 hours needed hundreds of requests instead of 11.

**Cause.** The next window's length followed that of a doubtful reply, however short its gap was.

**Fix.** Only a full window changes the length, doubt leaves it at half of the overlap or more, and each outage starts with the initial length.

**Cost.** A limit of the feed is learned again in each outage.

**Test.** tests/sources/test_catch_up.py: `test_doubtful_replies_leave_the_window_at_half_of_the_overlap`.
