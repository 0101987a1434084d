# SX8: a block waited for the next step after another change

State: fixed

Found by the independent tester `serving-changes`, a model: 12.9 s at a step period of 15 s.

**Cause.** The block renewed the new engine's forecast, while its predecessor's was served.

**Fix.** Both are renewed.

**Test.** `test_blocked_neighbor_leaves_the_forecast_and_origin_of_a_replaced_engine`.
