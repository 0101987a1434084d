# Travel times of routes

## The problem

Operators publish travel times, and the product forecast only each detector's speed. A region of flows has no interval for its speeds, so the
interval of a route cannot be derived from those of its detectors.

## The travel time

`python -m benchmarks.route_travel_times` runs a short joint backtest on 20 days, and scores the last 4. Routes are random paths of 3, 8 and 16 detectors,
800 m each, because the data sets have no distances. The reference drives through the measured speeds. These are mean absolute errors in percent, at 15, 30 and
60 minutes, over about 40,000 departures per data set.

| Method | METR-LA | PEMS08 |
|---|---|---|
| The current speeds | 4.78, 6.26, 8.62 | 1.85, 2.61, 3.68 |
| The forecast speeds at the departure | 3.64, 4.24, 5.00 | 1.48, 1.79, 2.04 |
| The forecast speeds when the vehicle arrives (chosen) | 3.63, 4.22, 5.00 | 1.47, 1.79, 2.04 |

Following the vehicle gains almost nothing on routes of up to 13 km. It is kept because it costs one interpolation per segment, and a long route in a jam takes
longer than the distance between two horizons. That case was not measured.

## The interval

Each bound is the travel time multiplied by exp(a + b r). The risk r is the mean of sqrt(p (1 - p)) along the route, where p is the probability of congestion. a and b
minimize the pinball loss at 10% and 90%.

| Coefficients: lower; upper | Coverage on METR-LA | Coverage on PEMS08 |
|---|---|---|
| A guess: (0, -0.5); (0, 0.8) | 62, 66, 70% | not run |
| Fitted on METR-LA: (-0.004, -0.49); (0.017, 0.94) (chosen) | 79, 80, 81% | 89, 90, 92% |
| Fitted on PEMS08: (-0.003, -0.37); (0.001, 0.81) | 63, 66, 69% | not run |

On PEMS04, which played no part in the choice, the errors are 2.11, 2.72 and 3.30% against 2.71, 4.11 and 6.43% for the current speeds, and the coverage is 87 to 88%.

The slopes agree, and the intercepts do not: METR-LA's speeds are noisier in free flow. The wider fit was chosen, since an interval that is too narrow misleads more.
No urban data set with speeds was scored. The better design is an interval that each site calibrates on its own archive of forecasts.

A running site gave a route its travel time from pulled speeds, but a new site serves speeds only from its next origin on. That wait of up to a minute
keeps the check out of the test suite.

## Gauges and DATEX II

`/metrics/forecasts` formats its text directly. For 20,000 detectors that is 12 MB in 0.3 CPU seconds, on a thread.

The DATEX II output was validated against the schema of version 3.5, which is not in this repository. `tests/server/test_datex_layout.py` repeats that if
`SPLITCAST_DATEX_SCHEMA` names `DATEXII_3_D2Payload.xsd`. Its entries are cached like those of the other formats, which takes an estimated 33 MB per quantity and query variant at 20,000 detectors.
The Grafana dashboard is checked only for the names of its metrics, and has not been opened in Grafana.
