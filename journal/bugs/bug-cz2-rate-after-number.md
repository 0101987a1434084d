# CZ2: mvt/u after a number is ignored

State: fixed

- **Found by** the independent tester `closing-review`, a model.
- **Symptom.** Below `Intensiteit A12 mvt/u`, 15-minute flows were 4 times too high, as in 0.5.0.
- **Cause.** `UNIT_HINTS` skipped a unit after any digit, so that `Capaciteit: 1800 mvt/u` refused no file.
- **Fix.** That exception is removed. As with veh/h, only a named figure is ignored, and the names include `Capaciteit` and `Spitsuur`.
- **Cost.** A figure in mvt/u with another name needs `--flow-unit`.
- **Test.** `test_rate_after_a_road_is_applied_or_refused`, which failed without the fix.
