# IZ7: a percent cell in another worksheet counts

State: fixed

- **Found by** the independent tester `ingest-final`, a model.
- **Symptom.** A plain 0.6 under `Occupancy (%)` is stored as 60% if the flow is high and another sheet has a percent
  cell in that column.
- **Cause.** The search for percent formats scanned every worksheet.
- **Fix.** Only the rows and columns that are read count, in their own worksheet.
- **Test.** `tests/ingest/test_unrelated_notes.py::test_percent_format_of_another_worksheet_is_irrelevant`
