# FY8: A stopped relay moves a replay site's origin back

State: open, no fix possible

Found by the independent tester `serving-followup`, a model. In a line of 3 sites, the last one fell back to its own
readings when the middle one stopped for 35 s.

**Cause.** This is the cost of the fix of FX9.

**Fix.** None. A site that is cut off cannot tell whether the reading behind its origin still exists. Keeping the origin
is FX9, which affects every site. The origin advances again when the relay returns.

**Test.** Expected to fail: tests/engine/test_publisher.py: `test_replay_origin_outlasts_a_stopped_relay`.
