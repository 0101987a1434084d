# HS2: A closed route gets its free-flow time

State: fixed

Found by the independent tester `serving`, a model. Three of seven detectors stood still, and the route took 252 s, its free-flow time.

**Cause.** A closed road has no speed, and every missing speed was interpolated.

**Fix.** A route has `closed` by horizon, and its times are then `null`. The gauges are `+Inf`, so that users' existing rules on a long time fire too; a missing sample would have resolved them. The shipped rules fire for a closed route and for a standstill, and the dashboard and the demo say "Closed". A detector counts as closed by the rule of the dashboard's detector table.

**Cost.** Two fields in a route.

**Test.** tests/server/test_routes.py: `test_route_is_closed_at_the_horizons_of_its_closure`, `test_vehicle_meets_a_closure_that_begins_during_its_trip` and `test_example_alerts_fire_on_the_served_gauges`. serving/route_through_standstill.py fails before and passes after.
