# GP4: an open span is missing from the detector's views

State: fixed

- **Symptom:** the table, panel, chart and CSV of a detector did not show an `unknown_period` annotation without an end. Undo after Cancel or End now was refused.
- **Cause:** they took any annotation without an end for a confirmed level, and the API required an end.
- **Fix:** they test the kind, and the API accepts this kind without an end.
- **Tests:** `test_open_span_of_an_unknown_period_is_shown_and_can_be_restored` in tests/api/test_dashboard_annotations.py.
