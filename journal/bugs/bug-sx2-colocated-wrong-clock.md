# SX2: two neighbors with one wrong clock moved the region

State: fixed

Found by the independent tester `serving-changes`, a model: a jump of 400 days, although a serving neighbor answered.

**Cause.** The fix of SV2 trusted the local wall clock if any neighbor's agreed.

**Fix.** The earliest of the known wall clocks counts.

**Test.** `test_neighbor_with_the_same_wrong_wall_clock_does_not_confirm_it`.
