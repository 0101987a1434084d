# WK19: With a full window of 7 days, a rebuilt history gives other forecasts

State: fixed

Found by the independent tester `blocks`, a model. 815 forecasts differed by over 1 vehicle.

**Cause.** The window's oldest hour means contain bins that have left the ring of the means. A running block had computed them earlier, and a rebuilt one lacked them. The lag of 7 days reads them.

**Fix.** They are computed from the readings, whose ring is a day longer.

**Cost.** Two more hours of means in each screening from the window's start.

**Test.** tests/worker/test_history_queue.py: `test_rebuilt_block_has_the_hour_means_of_a_running_one_at_the_start_of_its_window`. The script is `blocks/rebuilt_history_changes_forecasts.py`.
