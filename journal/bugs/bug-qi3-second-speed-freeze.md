# QI3: A speed that has frozen once is not flagged when it freezes again

State: fixed

Found by the independent tester `loops`, a model, with `loops/second_speed_freeze_hides_jam.py`. The site served 100.7 without a flag in a jam.

**Cause.** The first freeze became the detector's longest usual run.

**Fix.** A stuck run counts as a usual one only if the previous stuck run had the same speed.

**Cost.** A sensor that freezes at the same speed for a third time is flagged only after 3 times as long, a day, or a high occupancy.

**Test.** tests/history/test_faults.py: `test_speed_that_freezes_again_is_stuck_unless_it_rests_at_that_value`.
