# IY4: A workbook's occupancy is off by a factor of 100

State: partly fixed

**Found by** the independent tester `ingest-followup`, a model. Cells formatted as 45% with 30 vehicles were stored as
0.0045. A plain 0.6 under `Occupancy (%)` with 300 vehicles, beside another percent-formatted column, was stored as 0.6.

**Cause.** Long passages proved percentages even without speeds, and formats were known only per file.

**Fix.** That proof needs moving traffic; otherwise the file needs `--occupancy-unit`. In an `.xlsx` file only the
formats of the occupancy's columns count.

**Cost.** An `.xlsx` file with a percent style, and only occupancies up to 1 under a percent label, is parsed twice.

**Open.** In `.xls` and `.ods` files the second case remains, unlike in 0.5.0. It takes under 0.02 s per vehicle, which
is implausible. Undoing IN2 would store every percent-formatted occupancy 100 times too low, which is worse. Reading
`.ods` formats per column was not attempted.

**Tests.** `tests/ingest/test_workbook_format.py` (`test_long_passages_*`, `test_small_percentage_*`, and the expected
failure `test_format_of_another_ods_column_is_irrelevant`).
