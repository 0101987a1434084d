# HS11: Labels hide closures, a stopped feed gets the wrong diagnosis, and outage hours mislead

State: fixed

Found by the independent tester `dashboard`, a model, in `splitcast demo`.

**Cause.** The sites' labels lay above all detectors. In an outage, a detector is `undecided` if the neighbors move its forecast, and the page and the problem
`detectors_undecided` took that for a change of its readings. The gain report did not say that it counts clock hours in which any detector was scored.

**Fix.** An unusual or suspect detector is drawn above the labels. Putting all labels below the detectors, or beside the crossings, made them unreadable.
A silent detector is an "uncertain estimate" without buttons, and is not in that problem. The feed's badge is a warning once its detectors are stale. The report says what it counts.

**Cost.** None.

**Test.** tests/end_to_end/test_demo.py: `test_map_shows_a_declared_closure_as_closed`. tests/server/test_dashboard_suspects.py: `test_silent_feed_is_not_described_as_a_sudden_change`.
tests/archive/test_gain.py: `test_sentence_follows_the_interval`.
