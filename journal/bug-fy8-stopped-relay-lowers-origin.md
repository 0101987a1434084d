# FY8: A stopped relay moves a replay site's origin back

State: partly fixed

Found by the independent tester `serving-followup`, a model. In a line of 3 sites, the last one fell back to its own
readings when the middle one stopped for 35 s.

**Cause.** This is the cost of the fix of FX9.

**Fix.** A site that hears no neighbor keeps its origin, as in 0.5.0, since it cannot hold back any other site. After an
undo, it therefore stays ahead until a neighbor returns.

**Open.** Two or more sites that are cut off together still fall back to their own newest reading. A site beside the
stopped relay gets the same frames from its other neighbor, which echoes its origin, whether the site of the reading is
unreachable or has removed it. Telling those apart takes a notice of removal in the wire format, which was not built.

**Test.** tests/engine/test_publisher.py: `test_isolated_site_keeps_a_relayed_origin_until_a_neighbor_returns`. Expected
to fail: `test_replay_origin_outlasts_a_stopped_relay`.
