# QJ5: A source stops after a clock that was ahead is corrected

State: fixed

Found by the independent tester `tables`, a model. The feed refused each request, since `{{since}}` was after `{{now}}`, also after a restart.

**Cause.** `get_position` returns the future end of a gap, and a failed live poll disables the catch-up.

**Fix.** The position of live polls is never after the present. That alone passed the test but not the script, since the catch-up first requested a day of future windows. So a gap also ends at the present, or at the newest reading if that is later.

**Cost.** None of its own. [source-state.md](../source-state.md#cost) has that of all fixes together.

**Test.** tests/sources/test_open_waiting_bugs.py: `test_source_continues_after_a_clock_that_was_ahead_is_corrected`.
