# FU1: A queue is masked for 3 days after a long queue

State: fixed

Found by the independent tester `forecast-last`, a model. It served 3.6% for 70%, flagged `implausible`, as 0.5.0 does.

**Cause.** A queue of over 2 hours above the ceiling makes its day excessive, and the fixes of FV7 and FU3 then accepted no queue,
not even that one after midnight (UTC).

**Fix.** A queue needs 4 hours with a usual mean that ended within 12 hours. A failed loop or a wrong scale has none. Masked shares
of queues that we added to PEMS04, scaled to a quiet road:

| | 0.5.0 | Before | After |
|---|---|---|---|
| 3 hours on each of 7 days, once or twice | 100% | 86% | 0% |
| 5 or 10 hours across midnight (UTC) | 100% | 40% | 0% |
| 16 hours within one day | 100% | 0% | 25% |

**Cost.** A queue is masked after 12 hours, and a loop that fails again after 4 usual hours is followed again, as `undecided`.

**Test.** tests/history/test_occupancy.py: `test_queue_on_the_day_after_a_long_queue_is_followed`,
`test_queue_is_followed_for_12_hours_at_any_time_of_day`. Both failed without the fix.
