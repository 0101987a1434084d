# QV2: A closed road is forecast as open if its detour is masked or in a declared event

State: fixed

Found by the independent tester `verdicts`, a model, with `verdicts/busy_detour_refutes_closure.py`. A road is closed, and an adjacent detector counts 4 times its usual traffic, or twice as much in a declared event. [The report](../experiments/finds/verdicts/FINDS.md) has the results.

**Cause.** `find_refuted_closures` in `history/screening/closures.py` ignores a nearby detector without usable means, although its readings show the diversion.

**Fix.** A nearby detector with masked high counts on that day, or in a declared event, prevents the refutation.

**Test.** tests/history/test_closure_evidence.py: `test_closure_with_a_masked_detour_stays_closed`.
