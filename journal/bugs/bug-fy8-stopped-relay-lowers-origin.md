# FY8: A stopped relay moves a replay site's origin back

State: fixed

Found by the independent tester `serving-followup`, a model. In a line of 3 sites, the last one fell back to its own
readings when the middle one stopped for 35 s.

**Cause.** FX9's fix let every relayed origin expire with its neighbor's silence, since no frame told of a removal. A first fix excepted only
a site that hears no neighbor at all.

**Fix.** The reading's site and its neighbors see the removal, and raise a count that frames spread. A block does so too. A frame also says whether its
origin predates the last removal, and only such an origin expires. So without a removal no origin goes back, as in 0.5.0, and the exception is deleted.
With only the neighbors counting, 102 of 3,000 random schedules kept a removed origin.

**Cost.** Two bytes per frame. The count does not name the reading, so any removal ends all older origins that only a silent relay supports.

**Tests.** `test_replay_origin_outlasts_a_stopped_relay`, and tests/engine/test_replay_origin.py on random graphs.
