# FU6: Three spikes in an hour hide a real closure

State: partly fixed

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

**Open.** On a quiet road or at long intervals, an hour has too few readings. The detectors are then `stuck`, and for 6 hours
`undecided` with an interval that reaches 0. The fix of CF8 stays: in 0.5.0, a common fault closed every road.

**Test.** tests/history/test_empty_intervals.py: `test_spikes_that_are_no_error_codes_hide_no_closure`, which failed without the fix.
Expected to fail: `test_spikes_in_a_quarter_of_the_intervals_hide_no_closure`.
