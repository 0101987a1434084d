# HS5: Routes, gauges and DATEX II omit the flags

State: fixed

Found by the independent tester `serving`, a model. A route through a `stuck` and `undecided` detector had its free-flow time and no mark.

**Cause.** They never read a block's flags.

**Fix.** Routes have `detector_flags`, which the dashboard shows. The gauges have `detector_flag` and `route_flagged_detectors`. Each DATEX II value of a flagged detector has an extension element. A route's interval is not widened, because the site serves no interval of speeds at a flow site.

**Cost.** One sample for each flag of a detector, and about 140 bytes for each flagged DATEX II value.

**Test.** tests/server/test_routes.py: `test_flags_reach_the_routes_and_the_gauges`, and tests/server/test_datex_layout.py: `test_each_value_has_the_flags_of_its_detector`. serving/route_drops_detector_flags.py fails before and passes after.
