# FC9: A shift never ends with fewer than 3 detectors

State: fixed

Found by the independent tester `values`, a model. Correct readings were still masked after 3 days.

**Cause.** Only a row with 3 ratios could end a shift.

**Fix.** Whichever detectors still report can end it, and so can counts that are no multiples. A shift whose quantity
has stopped is neither flagged nor keeps labels from training.

**Test.** tests/history/test_shift_evidence.py: `test_wrong_unit_ends_with_fewer_detectors`,
`test_wrong_speeds_are_flagged_only_while_they_arrive`.
