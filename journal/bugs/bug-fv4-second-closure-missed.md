# FV4: An hourly speed site misses the second day of a closure

State: fixed

Found by the independent tester `forecast-review`, a model. It served 99.8 km/h for 3 hours.

**Cause.** The fix of CF11 needed traffic in two single readings.

**Fix.** The 20th percentile of that time's flows on the last 14 days counts too, if 7 of them have one. A developer, a model, then found that
this failed if both flows before the closure were missing. They now limit the due count only if one is known.

**Test.** tests/history/test_empty_intervals.py: `test_flows_show_a_closure_whatever_the_previous_day_had`, and
`test_flows_show_a_closure_after_missing_readings`, which failed without the second fix.
