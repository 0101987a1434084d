# TC6: the dashboard misplaces two kinds of closure

State: fixed

Found by the independent tester `tool-changes`, a model.

- **Symptom:** a road that is closed now is also "Closed" after its reopening, where its forecast is 0. The operator's chart omits a detected
  closure while an event is declared.
- **Cause:** the page infers closures from the flags `closed` and `planned`, which name neither a horizon nor a kind.
- **Fix:** the forecast has the flag `undeclared` where a detected closure meets a declaration, and the page no longer guesses that.
  Inferring it from the bounds was considered, but stays ambiguous for a road whose forecasts are all 0. Forecasts that 0.5.0 archived lack the flag.
- **Tests:** `test_quiet_road_is_not_shown_as_closed_after_its_closure` and `test_chart_shows_a_detected_closure_during_an_event` in
  tests/api/test_dashboard_annotations.py, and `test_detected_closure_is_undeclared_unless_a_declared_one_is_in_force` in
  tests/history/test_screening.py. The second one's mock forecast got the new flag.
