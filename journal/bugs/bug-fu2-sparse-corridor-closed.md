# FU2: Sparse traffic on a few roads of a speed site closes them

State: fixed

Found by the independent tester `forecast-last`, a model. 3 of 48 forecasts were `null`.

**Cause.** The fixes of FV4 and FV10 ignored the detector's own recent counts.

**Fix.** At most the higher of its last two counts is due.

**Test.** tests/history/test_empty_intervals.py: `test_empty_intervals_in_a_drop_of_all_flows_close_no_road_of_a_speed_site`.
