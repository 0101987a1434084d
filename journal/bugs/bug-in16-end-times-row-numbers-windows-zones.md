# IN16: End times at a clock change, row numbers and Windows zone names misplace readings

State: fixed

**Found by** the independent tester `storage`, a model. The 0 of the skipped hour replaced a count, a row number named
`id` chose the detector, and `(UTC+01:00) Amsterdam, Berlin` was a fixed offset in June.

**Cause.** An end time was resolved as an instant, although files label a period by the clock before or after a change.
`id` was trusted without a look at the other columns.

**Fix.** An end time has the candidates of both conventions, and the order of the rows decides. Of two rows that end at
the spring change, the one with 0 is rejected. An `id` that counts the rows, or that has a rival column of known ids,
needs `--detector-column`. A Windows name is resolved by its city, or refused.

**Failed attempt.** At first, a single end time 02:00 after earlier rows was always put before the repeated hour. With
hourly rows and one of them missing, 2 of 3,000 random tables got a wrong value. Such a row is now rejected.

**Tests.** `tests/ingest/test_end_times.py` and `tests/ingest/test_evidence_scope.py` (`test_row_number_*`,
`test_zone_of_a_title`).
