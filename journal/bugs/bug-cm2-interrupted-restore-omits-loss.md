# CM2: an interrupted restore never names the corrupt period

State: fixed

Found by the independent tester `commands`, a model.

- **Symptom:** 768 readings were absent, and neither run of `restore --accept-loss` named them.
- **Cause:** losses were printed at the end, and the repetition found an intact store.
- **Fix:** they are printed before the store is replaced.
- **Test:** `test_restore_names_corrupt_readings_before_it_replaces_them` in tests/cli/test_loss_reports.py.
