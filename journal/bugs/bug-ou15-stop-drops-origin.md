# OU15: a clean stop drops the served origin from the archive

State: fixed

- **Found by** the independent tester `outputs`, a model.
- **Symptom.** After a SIGTERM 10 s into an interval, its origin was neither archived nor in `missing_periods`.
- **Cause.** Recording waited for 20% to 70% of the interval, and a stop recorded nothing. `missing_periods` ignored
  later origins outside the range.
- **Fix.** A stop records at once, the wait is at most 42 s at any interval, and a gap before the newest archived origin
  is named. A crash, or the stop of a follower, within that wait still leaves a gap, which is named.
- **Test.** `tests/end_to_end/test_archive.py::test_stop_archives_the_served_origin`,
  `tests/api/test_archive_endpoints.py::test_gap_before_an_archived_origin_is_missing_at_once`
