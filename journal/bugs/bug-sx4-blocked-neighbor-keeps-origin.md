# SX4: a blocked neighbor's replay origin stayed for good

State: fixed

Found by the independent tester `serving-changes`, a model: an origin 10 days ahead, also after a restart.

**Cause.** A block discarded the messages, but not the origin.

**Fix.** It is discarded for each neighbor without an approved edge, at a start too.

**Test.** `test_blocked_neighbor_leaves_the_forecast_and_origin_of_a_replaced_engine`.
