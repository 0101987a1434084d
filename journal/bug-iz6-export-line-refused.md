# IZ6: some export lines are refused

State: open, not reached

- **Found by** the independent tester `ingest-final`, a model.
- **Symptom.** `Exported 2026-06-16 10:00 CEST (UTC+2)` needs `--time-zone`, unlike in 0.5.0.
- **Cause.** `_remove_export_zone` counts the dates of the whole clause, and allows no abbreviation after the clock.
- **Fix.** None.
- **Test.** `tests/ingest/test_unrelated_notes.py::test_export_time_needs_no_option`
