# IW7: The unit cell `veh, hour` is read as a count

State: fixed

**Found by** the independent tester `ingest-second`, a model. Flows were 4 times too high.

**Cause.** IN20's fix dropped every bare time unit.

**Fix.** That is undone. An hour applies, and another bare time unit needs `--flow-unit`.

**Test.** `tests/ingest/test_statement_scope.py::test_time_unit_after_a_comma`
