# FS3: A loop that fails for a part of each day is followed

State: a documented limit in docs/screening.md; journal/envelope.md names the test of its flag, which replaces the expected failure

Found by the independent tester `forecast-check`, a model. From 08:00 to 20:00 it served 68% for 3%, flagged `undecided`. 0.5.0 masks it.

**Cause.** The fix of FU1 accepts a queue after usual readings. A daily queue at one detector sends the same occupancies and speeds.

**Why the fix of FU1 stays.** Its bug is worse. It masked 86% of a real daily queue, which needs no fault, and served free flow with a narrow interval. This needs a
rare fault, and is flagged with an interval that reaches 0. Requiring a nearby queue would bring FU1 back wherever detectors are far apart or have no links.

**Test.** Expected to fail: tests/history/test_occupancy.py: `test_loop_that_fails_for_a_part_of_each_day_is_masked`.
