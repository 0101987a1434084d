# FC32: Three more served values are a single reading

State: partly fixed

Found by a developer, a model, who fitted the readings linearly to all values that a read token gets, for each target,
in normal traffic, a shift, an event, after an outage and at a new site. Shares of exactly recovered whole readings:

| | Before | After | By guessing |
|---|---|---|---|
| A new detector's first flow | 100% | 18% | 3% |
| Its first speed; its fourth | 100%; 73% | 29%; 36% | 13%; 8% |
| Its first occupancy, in a few whole percents; its tenth | 100%; 95% | 78%; 47% | 52%; 45% |
| The first followed speed beside another target | 81% | 37% | 14% |

The upper bound of a closure or a shift was also yesterday's count, at an hourly site with one day of counts under 17.

**Cause.** Without earlier days, the model's forecast is its newest readings. The other two were rounded to steps of about
one whole reading.

**Fix.** `round_readings` rounds all three to steps of several readings. A new detector's readings are rounded before the
network gets them, so that those forecasts cannot reveal more.

**Cost.** In a detector's first 3 hours, the MAE of speed rises by 8% (PEMS08) and 3% (AMSTERDAM), and that of occupancy
by 18%. That of flow changes by under 1%. A first attempt with one grid for all times cut the coverage of occupancy from 82%
to 48%; it is now 89%.

**Limit.** Small counts remain open as FZ7. Forecasts still approximate readings, and so give away a value that hardly varies, such as a night's 0.
Later forecasts depend on exact readings; solving for a whole history with a copy of the network was not tried. The status's
`loss` now has 2 digits as a precaution: no reading was recovered from it.

**Test.** tests/history/test_served_precision.py.
