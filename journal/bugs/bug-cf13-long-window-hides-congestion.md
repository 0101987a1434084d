# CF13: With a long window, a new site takes a jam for free flow

State: fixed

Found by the independent tester `settings`, a model. With `history_days` = 366, `congestion` was 0.003 in a queue.

**Cause.** The window's 499 samples were 17.6 hours apart, so only the newest 4 bins had speeds. A new detector of an old
site had the same fault.

**Fix.** A detector with under 12 samples gets 499 more from the end of the window. The MAE of a new site's first 3 hours
changed by -3% to +1%.

**Test.** tests/history/test_speeds.py: `test_new_detector_in_a_long_window_has_a_free_flow_speed`.
