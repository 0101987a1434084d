# FZ9: A closed majority loses a shift that it showed after a gap

State: fixed

Found by the independent tester `forecast-second`, a model. 13 detectors lost `undecided`.

**Cause.** The fix of FZ2 looked for one reading in one hour of the shift. So a gap in that hour excluded the majority,
and a zero in it included one that was still closed, as in FW2.

**Fix.** The whole shift counts. A silent majority belongs to it if it had readings above 0 in 3 of its quarter hours.
While a majority is silent in a shift, each new reading therefore reads the shift's rows once.

**Failed attempt.** Counting any reading from 30 minutes into the shift on caused FW2.

**Test.** tests/history/test_screening.py: `test_shift_includes_a_closed_majority_that_showed_it_after_a_gap`,
`test_shift_omits_a_majority_that_stayed_closed_between_declarations`.
