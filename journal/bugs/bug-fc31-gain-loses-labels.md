# FC31: the gain report loses labels with a short archive

State: fixed

- **Found by** the independent tester `membership`, a model.
- **Symptom.** 2,622 of 3,432 labels with `archive_days = 1` (`gain_loses_labels.py`).
- **Cause.** Retention deleted a part of an hour's comparisons, and the next scoring replaced that hour's totals.
- **Fix.** Comparisons are deleted in whole hours.
- **Test.** `tests/archive/test_recorder.py::test_gain_keeps_the_labels_of_expired_forecasts`
