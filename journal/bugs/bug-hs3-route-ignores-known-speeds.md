# HS3: A later closure hides a present queue from a route

State: fixed

Found by the independent tester `serving`, a model. The route took 216 s instead of 623.

**Cause.** One unknown horizon discarded a detector's other horizons.

**Fix.** Speeds are interpolated, and the missing share is counted, for each horizon by itself.

**Cost.** None.

**Test.** tests/server/test_routes.py: `test_unknown_speed_at_one_horizon_leaves_the_others`. serving/route_ignores_known_speeds.py fails before and passes after.
