# QI6: A count that freezes at the same hours of each day is followed after some weeks

State: partly fixed

Found by the independent tester `loops`, a model, with `loops/daily_freeze_is_learned.py`. On the 35th day, the forecast was 46 without a flag at a true 80, and later 48 at a true 146. Release 0.7.0 does the same.

**Cause.** The readings of a stuck run before its proof are learned. They raise the hour's rate of repeats, so that each day's proof takes longer.

**Fix.** At a flow site, a summary omits them if the run lasts over 2 hours and 12 intervals, or until the end of the UTC day, which the independent tester `late`, a model, found missing (QK2). Omitting all of them had caused QI4.

**Cost.** On PEMS08 with hourly totals that are divided evenly, at a tenth of its traffic, 1.5 to 2.4% of 17 days are masked, where 0.7.0 masks 0.03%. Most of that is not from this rule: without it, the share is 1.3 to 1.8%. A shorter daily freeze, or one at a speed site, can still be learned.

**Test.** tests/history/test_daily_freeze.py: `test_count_that_freezes_every_morning_stays_stuck` and `test_count_that_freezes_before_midnight_stays_stuck`, whose short case is expected to fail.
