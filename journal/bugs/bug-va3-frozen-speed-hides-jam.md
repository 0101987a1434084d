# VA3: A speed that is frozen at free flow hides every jam

State: fixed

Found by the independent tester `operator`, a model, with `operator/frozen_speed_hides_jam.py`. The site served 66.5 mph and no flag in a jam at 16 mph.

**Cause.** Any repeated speed near the free-flow speed was exempt, for any duration and occupancy, because many sensors rest at one value.

**Fix.** Each detector's longest run of one speed is learned. A run is stuck at 3 times that length, after a day, or when the occupancy shows a queue. Any stuck speed stays so until it changes.

**Cost.** On the clean PEMS04 and PEMS08, 1,002 and 98 more speeds are masked, of 5.2 and 3.0 million. Most of them belong to stations whose flow is constant too.

**Test.** tests/history/test_faults.py: `test_speed_that_freezes_in_free_flow_is_stuck_until_it_changes` and the two tests after it.
