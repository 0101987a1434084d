# QI6: A count that freezes at the same hours of each day is followed after some weeks

State: fixed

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

**Speed sites.** Both rules apply there to each reading that differs from the previous day's at that time. A sensor that rests at one speed every night, as in QI4, is still learned.
These are the masked shares of the last 17 of 50 days, before and after ([script](../experiments/wrong_forecasts/speed_freezes.py)):

| Speeds | METR-LA | PEMS08 | PEMS04 | AMSTERDAM |
|---|---|---|---|---|
| Clean | 0.036%; 0.038% | 0.076%; 0.077% | 0.061%; 0.091% | 0.001%; 0.001% |
| Frozen daily for 5 hours | 36%; 100% | 25%; 98% | 27%; 99.8% | 43%; 98% |
| ... for 45 to 115 minutes | 50%; 99.8% | 27%; 97% | 34%; 96% | 88%; 99.6% |
| Resting nightly for 3 to 5 hours | 38%; 48% | 31%; 32% | 29%; 31% | 33%; 56% |
| Rounded to whole mph: clean | 0.035%; 0.038% | 0.37%; 0.39% | 0.40%; 0.48% | |
| ... frozen for 5 hours | 14%; 91% | 3%; 42% | 4%; 53% | |

Whole speeds repeat by chance, so their proof takes long, and a freeze often has the previous day's value. Any run of 16 readings is flagged `stuck` even if it is followed.
Requiring the same value on 2 earlier days masked 55% and 67% of those freezes on PEMS08 and PEMS04, but 0.110% of the clean PEMS04, so it was not chosen.
A sensor that holds its last speed on every empty night is now `stuck` then. It sends what a freeze sends, and neither is a measurement.

**Test.** tests/history/test_daily_freeze.py: `test_count_that_freezes_every_morning_stays_stuck`, `test_count_that_freezes_before_midnight_stays_stuck` and `test_speed_that_freezes_every_morning_stays_stuck`.
