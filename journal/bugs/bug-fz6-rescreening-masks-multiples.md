# FZ6: Screening the window again masks an accepted level of constant multiples

State: fixed

Found by the independent tester `forecast-second`, a model. Every forecast became `null`.

**Cause.** The fix of FC34 read the earlier days, which the window's first day no longer has.

**Fix.** The factors are computed once a day and kept in the screening state. An older screening file has none, and learns them at
its next day.

**Test.** tests/history/test_carryover.py: `test_accepted_rise_of_constant_multiples_outlasts_screening_the_window_again`.
