# QT5: After a few errors, a slow feed gets one request per minute of a gap

State: fixed

Found by the independent tester `gaps`, a model, in the fix of QP1. It was a regression: 720 requests instead of 12.

**Cause.** Each failure halved the window, and only a reply within a second doubled it.

**Fix.** Any success doubles it, up to the last length that no timeout, size or limit has ruled out. The statuses 401 and 429 do not halve it.

**Cost.** A slow feed with a range limit fails for some windows again.

**Test.** tests/sources/test_catch_up.py: `test_window_grows_back_after_errors_although_the_replies_are_slow`.
