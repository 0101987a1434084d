# SV24: disk errors give 500 or 400, and the year 9999 gives 500

State: fixed

- **Found by** the independent tester `clients`, a model.
- **Symptom.** A post of 464 KB to a full disk got 500 (`full_disk_status_500.py`), as did `end=9999-12-31`
  (`archive_end_year_9999.py`). The tester `record` saw 400 for annotations under EIO.
- **Cause.** The spool's OSError and the date's OverflowError were not mapped, and an unreadable file was an input
  error.
- **Fix.** The spool and the file lock raise StorageError. Any ENOSPC, EDQUOT, EIO or EROFS that reaches a response,
  also as the cause of an input error, gives 507. The date gives 400.
- **Test.** `tests/api/test_disk_errors.py`, `tests/api/test_archive_endpoints.py::test_extreme_date_is_no_server_error`
