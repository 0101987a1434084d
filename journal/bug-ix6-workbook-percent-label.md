# IX6: A workbook's percentages under 1 are stored 100 times too high

State: partly fixed

**Found by** the independent tester `ingest-changes`, a model. Under `Occupancy (%)`, 0.6 was stored as the fraction
0.6, or the file was refused.

**Cause.** The fix of IN2 assumed percent formats in every workbook, and let the rule for unlabeled values override the
label.

**Fix.** The label holds in an `.xlsx` or `.ods` file without a percent format. In other workbooks the values are
fractions only if percentages would mean under 0.02 s per vehicle.

**Open.** Only `.xlsx` formats are known per column (IY4). An `.xls` file, or an `.ods` file with a percent format anywhere, needs
`--occupancy-unit` if its flows do not decide.

**Cost.** A percent-formatted 30% with 100 vehicles per 15 minutes at 15 km/h needs the option too.

**Tests.** `tests/ingest/test_workbook_format.py` (`test_percent_*`, and the expected failure
`test_format_of_another_ods_column_is_irrelevant`).
