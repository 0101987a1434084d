# SQ1: constant writes in the site directory slowed the streams

State: fixed

Found by the independent tester `serving-check`, a model. With 1,000 writes a second, 3,000 streams each got 7 of 38 events. A regression of
[AL5](bug-al5-stream-after-pause.md)'s fix, in no release.

**Cause.** Each slice of 0.5 ms found a new reload, and polled for its end after 10 ms.

**Fix.** The end of the reload resumes the streams. The tester's script then counted 38 and 39 events.

**Test.** `test_streams_resume_from_a_hold_without_a_timer`, which failed before the fix.
