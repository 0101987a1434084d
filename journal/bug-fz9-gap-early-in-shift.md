# FZ9: A closed majority loses a shift that it showed after a gap

State: open, attempt failed

Found by the independent tester `forecast-second`, a model. 13 detectors lost `undecided`.

**Cause.** The fix of FZ2 looked at only one hour of the shift.

**Fix.** Counting any reading from 30 minutes into the shift on caused FW2, which is worse, so it was undone.

**Test.** Expected to fail: tests/history/test_screening.py: `test_shift_includes_a_closed_majority_that_showed_it_after_a_gap`.
