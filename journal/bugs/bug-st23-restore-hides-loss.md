# ST23: a restore suppresses `readings_lost`

State: fixed

Found by the independent tester `operations`, a model.

- **Symptom:** 120 readings stayed absent, and no problem was reported.
- **Cause:** A restore that kept the store recorded it as complete until now.
- **Fix:** It is complete until the last step of the replaced checkpoint. A known version that neither the store nor the backup reaches is
  reported too.
- **Test:** `test_restore_does_not_hide_a_rollback_of_the_whole_directory` in tests/end_to_end/test_data_faults.py.
