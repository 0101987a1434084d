# QI6: A count that freezes at the same hours of each day is followed after some weeks

State: open

Found by the independent tester `loops`, a model, with `loops/daily_freeze_is_learned.py`. On the 35th day, the forecast was 46 without a flag at a true 80, and later 48 at a true 146. Release 0.7.0 does the same.

**Cause.** The readings of a stuck run before its proof are learned. They raise the hour's rate of repeats, so that each day's proof takes longer.

**Fix.** None yet. Omitting those readings caused QI4. A sensor that rests repeats the same value on each day, and a frozen one does not.

**Test.** tests/history/test_daily_freeze.py: `test_count_that_freezes_every_morning_stays_stuck`, which is expected to fail.
