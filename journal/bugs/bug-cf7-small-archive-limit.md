# CF7: a small archive_max_megabytes empties the archive

State: fixed

- **Found by** the independent tester `settings`, a model.
- **Symptom.** With 50 MB and 5,000 detectors, 0 of 380 origins were kept, in a file of 65 MB (`small_archive_limit_empties_archive.py`).
- **Cause.** The records of the running errors counted toward the size, but only the others were deleted.
- **Fix.** The limit deletes them too, 5 minutes of origins at a time, after every write. The gain report's samples stay for 3 hours.
  If the limit holds less than a horizon, its running error is `null`.
- **Test.** `test_size_limit_below_the_running_errors_keeps_the_newest_forecasts`
