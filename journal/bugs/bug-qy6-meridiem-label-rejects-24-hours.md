# QY6: An unused AM/PM column rejects the morning of a table with 24 hours

State: fixed

Found by the independent tester `windows`, a model, in the fix of [QT14](bug-qt14-other-meridiem-cells.md). It was a regression. 36 of 72 rows were rejected.

**Cause.** The label alone required a value for each hour up to 12, and a negative UTC offset did not count as a complete time.

**Fix.** A value is required only if the first rows have one, and no hour that 12 hours lack.

**Cost.** A table whose first rows all lie between 1:00 and 12:59, with other texts in that column, still needs `--ignore-columns`.

**Test.** tests/ingest/test_meridiem.py: `test_times_of_24_hours_need_no_value_under_the_label`.
