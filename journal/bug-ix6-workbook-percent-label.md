# IX6: A workbook's percentages under 1 are stored 100 times too high

State: partly fixed

**Found by** the independent tester `ingest-changes`, a model. Under `Occupancy (%)`, 0.6 was stored as the fraction
0.6, or the file was refused.

**Cause.** The fix of IN2 assumed percent formats in every workbook, and let the rule for unlabeled values override the
label.

**Fix.** The label holds in an `.xlsx` or `.ods` file without a percent format. In other workbooks the values are
fractions only if percentages would mean under 0.02 s per vehicle.

**Open.** Formats are not known per cell. An `.xls` file, or one with a percent format anywhere, needs
`--occupancy-unit` if its flows do not decide.

**Tests.** `tests/ingest/test_workbook_format.py` (`test_percent_*`, with the expected failure).
