# QV6: A road that stays closed beyond its declared closure is forecast as open

State: fixed

Found by the independent tester `verdicts`, a model, with `verdicts/overrun_closure_is_refuted.py`. A closure is declared for 15 days, and lasts longer. The detectors beside it have 40 to 60% of their traffic. [The report](../experiments/finds/verdicts/FINDS.md) has the results.

**Cause.** The stop begins at the declared end. By then the typical values of the nearby detectors have adapted, so `_end_refuted_closures` in `history/screening/screener.py` finds them usual.

**Fix.** A stop that begins within a day after a declared closure of its detector is not refuted.

**Test.** tests/history/test_closure_evidence.py: `test_closure_that_outlasts_its_declaration_stays_closed`.
