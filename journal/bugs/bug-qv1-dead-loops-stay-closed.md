# QV1: Dead loops in a dense network become a closed road after a gap of the others

State: fixed

Found by the independent tester `verdicts`, a model, with `verdicts/dead_loops_stay_closed.py`. Three linked loops send 0, beside nine that count. Within 6 hours, the nine are silent for 75 minutes. [The report](../experiments/finds/verdicts/FINDS.md) has the results.

**Cause.** One vote proves a closure in a row in which no nearby detector flows. Through `is_held` in `history/screening/closures.py`, the three stopped detectors then keep each other closed.

**Fix.** A closure is held only at a flow site, and only while a nearby detector counts a few vehicles.

**Cost.** 43 instead of 23 of LUZERN's closed readings are masked. Its clean MAE is 0.03% above that without screening instead of 0.13% below.

**Test.** tests/history/test_closure_evidence.py: `test_dead_loops_in_a_dense_network_are_stuck_after_a_gap_of_the_others`.
