# CZ3: a footer with a road and a rate is ignored

State: open, not reached

- **Found by** the independent tester `closing-review`, a model.
- **Symptom.** With `Flows on Main Street in veh/h`, 15-minute flows are 4 times too high, as in 0.5.0. 154aa04 reopened it.
- **Cause, from reading.** `STATEMENT_PATTERN` has no location, and a footer's mere mentions are dropped.
- **Test.** `test_rate_after_a_road_is_applied_or_refused`, which is expected to fail.
