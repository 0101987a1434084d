# CF3: /v1/series omits stored readings before history_days

State: fixed

- **Found by** the independent tester `settings`, a model.
- **Symptom.** With `history_days = 1`, the previous day had 719 of 1,440 actuals, and the first four were means of 1 to 4 readings
  (`series_omits_stored_readings.py`).
- **Cause.** It read only the history in memory.
- **Fix.** Every bin that begins before the window is computed from the reading store. FU5 added their screening.
- **Test.** `test_series_has_the_stored_readings_before_the_window`
