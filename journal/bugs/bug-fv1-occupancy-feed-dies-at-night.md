# FV1: An occupancy feed that dies at night closes every road

State: fixed

Found by the independent tester `forecast-review`, a model. It served 0 all day.

**Cause.** The fix of CF10 took every zero of a quiet hour for normal, so no shift masked them.

**Fix.** Zeros count again once most detectors have a run of them with a probability under 1%.

**Test.** tests/history/test_empty_intervals.py: `test_wrong_unit_of_occupancies_with_frequent_zeros_is_masked`.
