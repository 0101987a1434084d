# PR6: with a long step period, a new worker served nothing new until the next step

State: fixed

Found by the independent tester `promises`, a model: at a period of 30 to 60 s, a failover dropped a closure from the forecasts, or gave 503 for 27 s.

**Cause.** A new engine published only after its own first step.

**Fix.** If the saved step is that of the current slot, and no neighbor knows a later one, the engine computes forecasts from it at once.
The first site of a new region still waits for step 1, which takes up to two periods.

**Test.** `test_restart_within_the_saved_slot_serves_without_waiting_for_the_next`.
