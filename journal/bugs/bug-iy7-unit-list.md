# IY7: A time unit in a list becomes the flow's denominator

State: fixed

**Found by** the independent tester `ingest-followup`, a model. The unit cell `veh, km/h, min` stored flows 15 times too
high.

**Cause.** The parts that remained after removing the speed unit were joined to `veh min`.

**Fix.** In a list that has the unit of another quantity, a bare time unit is a unit of its own.

**Tests.** `tests/ingest/test_statement_scope.py` (`test_additional_column_changes_no_flow`).
