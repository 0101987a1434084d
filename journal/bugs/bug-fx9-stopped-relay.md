# FX9: A stopped site pins the origin of a replay region

State: fixed

Found by the independent tester `forecast-changes`, a model. After an undo, all running sites stayed 10 days ahead.

**Cause.** An origin that a silent neighbor had only relayed never expired.

**Fix.** It expires after 30 s, if a reading has been removed ([FY8](bug-fy8-stopped-relay-lowers-origin.md)).

**Test.** tests/engine/test_publisher.py: `test_replay_origin_that_a_silent_neighbor_has_relayed_expires`.
