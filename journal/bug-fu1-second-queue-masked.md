# FU1: A queue is masked for 3 days after a long queue

State: open, not reached

Found by the independent tester `forecast-last`, a model. It served 3.6% for 70%, flagged `implausible`, as 0.5.0 does.

**Cause.** A queue of over 2 hours above the ceiling makes its day excessive, and the fixes of FV7 and FU3 then accept no queue,
not even that one after midnight (UTC).
They stay, because without them a fault is followed for as long as it lasts.

**Untried.** Hours of usual daytime readings could clear that state.

**Test.** Expected to fail: tests/history/test_occupancy.py: `test_queue_on_the_day_after_a_long_queue_is_followed`.
