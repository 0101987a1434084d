# SV36: a post missed the forecasts while a large site changed its detectors

State: fixed

Found by the independent tester `membership`, a model: up to 4.7 s at 1,000 detectors.

**Cause.** The step thread loaded the new history, so nothing was published meanwhile.

**Fix.** Another thread loads it, and the previous engine runs until it is ready. The tester's script also counts the time until the new
list is served, which is the load itself, so it still reports that time. A copy that times only the reading was used instead.

**Test.** `test_steps_continue_while_the_history_of_a_new_manifest_loads`.
