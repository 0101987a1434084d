# IN2: Workbooks lose a worksheet, are misread or crash the import

State: fixed

**Found by** the independent tester `feeds`, a model. A second worksheet vanished with exit status 0, a wrapped `Flow
(veh/h)` lost its unit, cells formatted as percent were divided twice, the cell 24:00 shifted a day, and the date
9999-12-31 raised OverflowError.

**Cause.** Every error of a worksheet was discarded if one other could be read. Each physical line was a candidate
header. The workbook library returns no number formats.

**Fix.** An unreadable worksheet is skipped only if none of its first 200 rows has the cell kinds of a reading. Headers
are CSV records, not lines. Under a percent label, values that are all up to 1 are checked against flows and speeds, and
refused if those do not decide. The number 1 among times of day is 24:00.

**Cost.** A workbook with a summary of times and numbers on another worksheet needs `--sheet`.

**Tests.** `tests/ingest/test_workbook_format.py`.
