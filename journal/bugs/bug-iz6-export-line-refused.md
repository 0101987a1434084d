# IZ6: some export lines are refused

State: fixed

- **Found by** the independent tester `ingest-final`, a model.
- **Symptom.** `Exported 2026-06-16 10:00 CEST (UTC+2)` needed `--time-zone`, unlike in 0.5.0.
- **Cause.** The rule for an export's time counted the dates of the whole line, and allowed no abbreviation.
- **Fix.** The export's time is matched as a cell, and a zone that changes no row needs no option (title-statements.md).
  Other wordings fall under IY8.
- **Test.** `tests/ingest/test_titles.py::test_title_in_an_exact_form`
