# FC21: masked readings are served as actuals

State: fixed

- **Found by** the independent tester `values`, a model.
- **Symptom.** Five zeros inside `suspect_spans` were served and scored as `actual` (`masked_readings_in_actuals.py`).
- **Cause.** `read_actual_values` read the screener's causes, which lack the rows of a run before its proof.
- **Fix.** It uses `read_causes`, like the spans and the training data.
- **Test.** `tests/history/test_actuals.py`
