# OU19: a restart with a slow clock replaces archived forecasts

State: fixed

- **Found by** the independent tester `outputs`, a model.
- **Symptom.** With the clock 60 s behind, 3 of 7 entries were replaced by forecasts made from later readings.
- **Cause.** Any record replaced that of its origin.
- **Fix.** A forecast that has a reading from its origin or later replaces none.
- **Test.** `tests/archive/test_recorder.py::test_forecast_of_a_slow_clock_replaces_no_archived_one`
