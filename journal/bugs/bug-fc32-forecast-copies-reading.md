# FC32: Three more served values are a single reading

State: fixed by rule; journal/envelope.md has the rule and the tests that replace the expected failures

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

FZ7 and FC35 extend the fix. The status's `loss` has 2 digits as a precaution: no reading was recovered from it.

**Solving for a history.** We recorded a read token's forecasts and bounds at real sites with only flows and no neighbors,
and fitted readings to them with the pretrained weights. Shares of exactly recovered readings:

| Site | Method | Recovered | By taking the forecast |
|---|---|---|---|
| New, 8 detectors of PEMS08 | One origin at a time | 3-5% | 2-3% |
| The same | Least squares over 70 origins, by detector | 3-4% | 3% |
| With 14 imported days | One origin at a time | 2% | 2% |
| New, 1-minute Poisson counts | One origin at a time | 7-13% | 8-12% |
| New, 3 detectors | Least squares with the full Jacobian | At most 11% of 84, before it diverged | |

The best fit halved the median error, to 5 vehicles. Even with the true readings, the copy misses the forecasts by 0.6 to
1.8 vehicles and the interval's width by 1%, because the online weights and the correlations are private. That is no proof
that a better solver fails, such as one that repeats the training.

**Open.** A followed level of a few vehicles or whole percents has steps near one reading, so up to 2 of 12 such readings
have a forecast of their own. Rounding each reading first, as in FZ7, removed that. It raised the MAE of such events by 11% to
14% for flow and 3.3-fold for occupancy, and was undone.

**Test.** tests/history/test_served_precision.py. One case of `test_followed_event_identifies_no_small_reading` is
expected to fail.
