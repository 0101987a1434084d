# TC6: the dashboard misplaces two kinds of closure

State: open, not reached

Found by the independent tester `tool-changes`, a model.

- **Symptom:** a road that is closed now is also "Closed" after its reopening, where its forecast is 0. The operator's chart omits a detected
  closure while an event is declared.
- **Cause:** the page infers closures from the flags `closed` and `planned`, which name neither a horizon nor a kind.
- **Tests:** `test_quiet_road_is_not_shown_as_closed_after_its_closure` and `test_chart_shows_a_detected_closure_during_an_event` in
  tests/api/test_dashboard_annotations.py, which are expected to fail.
