# IZ7: a percent cell in another worksheet counts

State: open, not reached

- **Found by** the independent tester `ingest-final`, a model.
- **Symptom.** A plain 0.6 under `Occupancy (%)` is stored as 60% if the flow is high and another sheet has a percent
  cell in that column.
- **Cause.** `may_have_percent_formats` scans every worksheet.
- **Fix.** None.
- **Test.** `tests/ingest/test_unrelated_notes.py::test_percent_format_of_another_worksheet_is_irrelevant`
