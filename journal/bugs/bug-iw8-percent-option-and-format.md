# IW8: With `--occupancy-unit percent`, 12% is stored as 0.12%

State: fixed

**Found by** the independent tester `ingest-second`, a model. This affected cells with a percent format.

**Cause.** The option skipped the check of formats.

**Fix.** It counts like a percent label. With unknown formats, it describes the numbers that the cells hold.

**Test.** `tests/ingest/test_workbook_format.py::test_percent_option_does_not_rescale_a_formatted_cell`
