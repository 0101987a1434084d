# FX4: An intermittently dead detector is accepted

State: fixed

Found by the independent tester `forecast-changes`, a model. It was forecast at 1 for 161. The benchmark `dirty_feed`
showed a related fault: its weekly wrong hour entered the reference, which raised the excess error on AMSTERDAM from
0.4% to 1.9%.

**Cause.** The fix of FC8 needed usual hours only somewhere between the first and the last occurrence, and accepted any
level.

**Fix.** It needs them between each two. A rise needs 3 days in a row, and must be under the ceiling.

**Test.** tests/history/test_shift_evidence.py:
`test_dead_detector_that_worked_once_in_between_is_no_recurring_pattern`,
`test_impossible_level_that_recurs_does_not_enter_the_reference`.
