# IV13: With `--occupancy-unit percent`, mixed formats are misread

State: fixed

**Found by** the independent tester `ingest-third`, a model. One plain cell made every 12% cell 0.12%.

**Cause.** IW8's fix skipped the refusal if the option was set.

**Fix.** It is skipped only for unknown formats.

**Test.** `tests/ingest/test_workbook_format.py::test_percent_option_does_not_settle_mixed_formats`
