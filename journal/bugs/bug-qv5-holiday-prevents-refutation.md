# QV5: Dead loops stay a closed road if their first whole workday is a holiday or an outage

State: fixed

Found by the independent tester `verdicts`, a model, with `verdicts/holiday_prevents_refutation.py`. Three adjacent loops fail. On the next workday, all traffic is 70% of the usual, or the feed is down. [The report](../experiments/finds/verdicts/FINDS.md) has the results.

**Cause.** `_end_refuted_closures` in `history/screening/screener.py` examines only the first whole workday, even if it has no readings.

**Fix.** The first 3 whole workdays are examined, if the detector has a week of traffic. Later ones are not, since the typical values adapt to a real closure. That rest is part of [VA15](bug-va15-adjacent-dead-loops-stay-closed.md).

**Test.** tests/history/test_closure_evidence.py: `test_closure_is_refuted_after_an_outage_on_its_first_workday`.
