# QD1: At an occupancy site, a route through a standstill gets its free-flow time

State: fixed

Found by the independent tester `outputs`, a model. `outputs/route_misses_closure.py QD1` showed 251 s for 7 km.

**Cause.** Such a standstill has no speed and no flag `closed`, so the route took it for missing detectors.

**Fix.** The worker publishes at which horizons each road is closed or stands still, and routes and gauges use that.

**Cost.** One more array in the publication while any road is closed.

**Test.** tests/server/test_route_closures.py: `test_route_through_a_standstill_is_closed`, and tests/history/test_closed_horizons.py.
