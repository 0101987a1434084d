# FU6: Three spikes in an hour hide a real closure

State: fixed

Found by the independent tester `forecast-last`, a model. FV8 remained with 254 instead of 255.

**Cause.** The fix of CF8 took high readings between zeros for traffic in a wrong unit, unless they were known error codes.

**Fix.** A wrong unit does not change how often a reading is 0. The road is closed if fewer than 3 are above 0 in rows where
10 to 30 were due. Shares of a closure's zeros that are `closed`, with 3 random spikes an hour:

| Interval, mean vehicles a minute | Before | After |
|---|---|---|
| 60 s, 4 | 47% | 98% |
| 60 s, 0.6 | 36% | 52% |
| 300 s, 4 | 51% | 61% |

False closures in a wrong unit rose by at most 0.05 points, in 60 feeds.

**Failed attempt.** With 6 due readings, the last row was 85%, but false closures rose by up to 1 point.

**Second fix.** That count had two guessed constants, and failed on quiet roads and at long intervals. It is now a likelihood ratio test of the number of zeros against their usual
rate, in windows of 15 minutes to 2 hours. Where that proves no closure, the flag `undecided` and an interval that reaches 0 now follow from the run of zeros, and not from the newest reading's cause.
So a spike no longer removes them. A spike that is a plausible count still ends the closure, as traffic would.

**Wrong guess.** Without any condition on the cause, the first Sunday morning of a commuter road was `undecided`, since its flow is under 8% of a workday's.

**Tests.** tests/history/test_empty_intervals.py: `test_spikes_that_are_no_error_codes_hide_no_closure`, `test_spikes_in_a_quarter_of_the_intervals_hide_no_closure` and
`test_closure_with_spikes_stays_flagged_and_its_interval_reaches_zero`, which failed without the fixes.
