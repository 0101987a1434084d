# CZ2: mvt/u after a number is ignored

State: open, not reached

- **Found by** the independent tester `closing-review`, a model.
- **Symptom.** Below `Intensiteit A12 mvt/u`, 15-minute flows are 4 times too high, as in 0.5.0. 154aa04 reopened it.
- **Cause, from reading.** `UNIT_HINTS` skips a unit that follows a digit.
- **Test.** `test_rate_after_a_road_is_applied_or_refused`, which is expected to fail.
