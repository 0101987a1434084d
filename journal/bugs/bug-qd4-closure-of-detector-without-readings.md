# QD4: A route mistimes the closure of a detector without readings

State: fixed

Found by the independent tester `outputs`, a model. `outputs/route_misses_closure.py QD4` showed a route as closed for an hour, although its closure ended in 5 minutes.

**Cause.** The server inferred the closed horizons from the values, which were all unknown.

**Fix.** The worker publishes at which horizons each road is closed or stands still, and routes and gauges use that. A first version missed a closure of part of an interval, because such a detector's open share is NaN.

**Test.** tests/server/test_route_closures.py: `test_route_without_readings_is_open_after_its_closure` and `test_route_without_readings_is_closed_by_a_closure_of_most_of_an_interval`.
