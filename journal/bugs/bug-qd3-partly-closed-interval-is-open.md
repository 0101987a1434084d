# QD3: A route is open if its closure covers only most of an interval

State: fixed

Found by the independent tester `outputs`, a model. `outputs/route_misses_closure.py QD3` showed 251 s for a road that was closed for 58 of 60 minutes.

**Cause.** The server took only a forecast of 0 for a closure.

**Fix.** The worker publishes at which horizons each road is closed or stands still, and routes and gauges use that.

**Cost.** One more array in the publication while any road is closed.

**Test.** tests/server/test_route_closures.py: `test_route_is_closed_by_a_closure_of_most_of_an_interval`, and tests/history/test_closed_horizons.py.
