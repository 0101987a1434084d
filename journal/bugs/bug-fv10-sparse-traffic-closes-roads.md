# FV10: Sparse traffic closes roads at a speed site

State: fixed

Found by the independent tester `forecast-review`, a model. 17 of 192 forecasts were `null`.

**Cause.** The fix of FV4 ignored a drop of all flows.

**Fix.** The due vehicles fall with the other detectors' counts.

**Test.** tests/history/test_empty_intervals.py: `test_empty_intervals_in_a_drop_of_all_flows_close_no_road_of_a_speed_site`.
