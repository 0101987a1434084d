# SE4: the undo of a large repetition removes what it added

State: fixed

Found by the independent tester `store-final`, a model.

- **Symptom:** removing one wrong value from a growing file of 50 hours took an undo of each later post, which removed 36 right readings.
- **Cause:** a repetition selected one change for the whole request, and SD1's exception did not cover a post of several operations. The same
  cause took a retry's new rows into the change, and made a new change of each repetition that came after 15 intervals.
- **Fix:** each cell that repeats the current value of a post change stays in that change, if a value was replaced
  there. A repetition creates no change.
- **Not changed:** a post that overwrites a value itself is undone as a whole, as in 0.5.0.
- **Tests:** `test_one_undo_corrects_a_growing_file_of_any_size` in tests/api/test_readings_endpoint.py, and
  `test_hourly_repetitions_stay_in_the_changes_whose_values_they_repeat` with its neighbors in tests/storage/test_state_machine.py.
