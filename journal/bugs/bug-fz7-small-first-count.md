# FZ7: Two forecasts identify a new detector's small first count

State: fixed

Found by the independent tester `forecast-second`, a model. At 1-minute intervals, it identified each count from 1 to 12.

**Cause.** A step of the fix of FC32 was under 2 vehicles there, and a sliding bin was rounded on several grids. Once the
reading had left the newest bins, the detector's level and its previous day were that exact reading, at any count.

**Fix.** Each reading is rounded once, before it enters any bin, hour or level. A count or a whole percent first goes to a
multiple of 3, up or down by a threshold that varies with its time, which keeps the mean. A sequence of forecasts is then
the same for about 3 readings or more. The script now identifies none of the 12.

**Failed attempt.** A root step of 1 instead of 0.3 put a first forecast of 100 up to 10% off, and left the several grids.

**Cost.** The 15-minute MAE in the first 3 hours of 80 new sites, against the fix of FC32:

| Readings | MAE |
|---|---|
| Flows and speeds of PEMS08 and AMSTERDAM, and flows of LUZERN | -1% to 0% |
| Poisson counts of 10, 2 and 0.3 a minute | -1%, +2%, +13% |
| Occupancies of PEMS08; as whole percents | -3%; +16% |

**Test.** tests/history/test_served_precision.py: `test_forecasts_of_a_new_detector_do_not_identify_a_small_count`,
`test_no_later_forecast_identifies_a_first_reading`.
