# IY4: A workbook's occupancy is off by a factor of 100

State: fixed

**Found by** the independent tester `ingest-followup`, a model. Cells formatted as 45% with 30 vehicles were stored as
0.0045. A plain 0.6 under `Occupancy (%)` with 300 vehicles, beside another percent-formatted column, was stored as 0.6.

**Cause.** Long passages proved percentages even without speeds, and formats were known only per file.

**Failed attempt.** Stricter rules on the flows, and formats per column only for `.xlsx`, left `.ods` and `.xls` wrong.

**Fix.** The flows no longer overrule a percent label. In `.xlsx` and `.ods` files, the formats of the occupancy's own
cells decide, and mixed formats are refused. An `.xls` file, whose formats are unknown, is refused if its values may be
fractions (IX6). This also corrects two more misreads: one cell above 100% made a whole formatted column 100 times too
low, and a literal percent sign in a format counted as a percent format.

**Cost.** A worksheet with occupancies up to 1 is parsed twice, unless it is in an `.xlsx` file without a percent style.

**Tests.** `tests/ingest/test_workbook_format.py` (`test_percent_format_*`, `test_format_of_another_ods_column_*`,
`test_one_cell_above_*`, `test_small_percentage*`).
