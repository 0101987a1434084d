# IX2: Clear titles refuse the input

State: fixed

**Found by** the independent tester `ingest-changes`, a model. `Daily report: speeds in km/h` and `Times are local (DST
observed)` were refused.

**Cause.** The fixes of IN1 and IN8 took any nearby number, statistic or mention of daylight saving for an ambiguity.

**Fix.** An explicit declaration applies. An ambiguous speed unit that equals the stored one is accepted, as are local
time with daylight saving and an offset without it.

**Tests.** `tests/ingest/test_ordinary_tables.py` (`test_*_of_a_title_is_applied`).
