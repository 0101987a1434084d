# FC2: A closed road's forecast is the mean of its readings

State: fixed

Found by the independent tester `values`, a model. Differences of forecasts gave 23 of 36 readings.

**Cause.** The forecast was limited to the mean of the closure's raw readings.

**Fix.** A closed road has an open share of 0, like a declared one. No reading of the closure enters the forecast or its
bounds.

**Test.** tests/history/test_disruptions.py: `test_detected_closure_with_a_few_vehicles_discloses_none_of_them`.
