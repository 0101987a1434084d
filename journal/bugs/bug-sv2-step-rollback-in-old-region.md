# SV2: the step went back by months in a region over 91 days old

State: fixed

Found by the independent testers `core`, `operations`, `review` and `membership`, all models: a replaced or restored site served a lower step.

**Cause.** The estimate from the wall clock was capped at 91 days, so that a wrong clock could not leave the 365 days that neighbors
accepted. An estimate more than 10 s ahead of a serving neighbor's region time was discarded, even if that neighbor was the one behind.

**Fix.** A start always advances to the nominal time ([SV31](bug-sv31-new-member-moves-step.md)). A wrong wall clock is recognized by
the neighbors' wall clocks, not by their region times. The cap is 100 years, and neighbors accept what a start has set ([SV39](bug-sv39-jump-of-years-accepted.md)).

**Cost.** An unanswered start with a wall clock that is ahead moves the region by the whole error, not by at most 91 days.
That only raises step numbers.

**Tests.** `test_site_resumes_above_the_step_that_a_new_member_gave_it` in `tests/engine/test_recovery.py` covers every provenance at 60
to 1,826 days; `test_isolated_restart_does_not_move_the_clock_of_an_old_region` does so in the simulator.
