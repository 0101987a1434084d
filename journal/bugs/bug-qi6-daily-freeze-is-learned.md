# QI6: A count that freezes at the same hours of each day is followed after some weeks

State: partly fixed

Found by the independent tester `loops`, a model, with `loops/daily_freeze_is_learned.py`. On the 35th day, the forecast was 46 without a flag at a true 80, and later 48 at a true 146. Release 0.7.0 does the same.

**Cause.** The readings of a stuck run before its proof are learned. They raise the hour's rate of repeats, so that each day's proof takes longer.

**Fix.** At a flow site, a summary omits them if the run lasts over 2 hours and 12 intervals, or until the end of the UTC day, which the independent tester `late`, a model, found missing (QK2). Omitting all of them had caused QI4.

**Cost.** On PEMS08 with hourly totals that are divided evenly, at a tenth of its traffic, 1.5 to 2.4% of 17 days are masked, where 0.7.0 masks 0.03%. Most of that is not from this rule: without it, the share is 1.3 to 1.8%.

**Short freezes.** The rate of repeats also omits a detector's runs of at least 4 counts of 10 or more, if they are over twice as long as its fourth longest run of that day ([QM2](bug-qm2-divided-totals-are-masked.md); the table predates that). That needs no proof, so it covers the start of a freeze just before midnight. Evenly divided totals have no such run.
These are the masked shares of the last 17 of 50 days, at up to 150 detectors:

| Flows | Before | After |
|---|---|---|
| PEMS08, a fifth of the detectors frozen daily for 45 to 115 minutes: the frozen readings | 17.0% | 97.3% |
| PEMS04; PEMS08 | 0.086%; 0.043% | 0.090%; 0.044% |
| LUZERN; AMSTERDAM | 0.285%; 0.036% | The same |
| PEMS08 with divided hourly totals; at a tenth of its traffic | 0.121%; 0.031% | The same |

The 36 newly masked readings of PEMS04 and PEMS08 are of one detector in each, which repeats a count of 29 or 62 for about an hour or more. A later backtest on PEMS08 had the same MAE within 0.01 (`held/FINDS.md`). A day's summary of 160 detectors takes 0.36 instead of 0.32 ms at 5 minutes, and no longer at 1 minute.

**Still open.** A daily freeze at a speed site. The same rule there would mask a sensor that holds its last speed on every empty night, as in QI4, and without flows nothing tells the two apart. It was not measured.

**Test.** tests/history/test_daily_freeze.py: `test_count_that_freezes_every_morning_stays_stuck` and `test_count_that_freezes_before_midnight_stays_stuck`. Expected to fail: `test_speed_that_freezes_every_morning_stays_stuck`.
