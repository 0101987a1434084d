# CF11: An hourly speed site needs 4 hours to find a closure

State: fixed

Found by the independent tester `settings`, a model. It served 99.6 km/h for roads that had counted nothing for 3 hours.

**Cause.** Each zero speed or occupancy was the same evidence, whatever the flows beside it.

**Fix.** As at a flow site, the vehicles that were due count: the lower flow of the previous interval and of the previous
day. Zeros at 80% of the site still need 4 intervals, so that one failed interval of the feed closes nothing. So does a
site without flows.

**Cost.** One failed interval of zeros at adjacent busy detectors now closes them for that interval, as at a flow site.

**Test.** tests/history/test_empty_intervals.py: `test_flows_beside_another_target_show_a_closure_in_one_hour`.
