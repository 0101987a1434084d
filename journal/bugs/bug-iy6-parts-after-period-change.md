# IY6: After a change of period, parts are stored as whole intervals

State: closed in 0.7.0: a post's period is stated, and a file has one (journal/stated-periods.md). The tests are in `tests/ingest/test_periods.py` and `tests/site/test_period_guard.py`.

**Found by** the independent tester `ingest-followup`, a model. After 30 whole minutes, 12 minutes of 30 s rows, of
which 3 were missing, stored half of each flow.

**Cause.** The fix of IX7 counted parts only in the longest unbroken run.

**Fix.** Parts are counted across single missing rows. Of 400 random inputs with such a change and 15% of the parts
missing, 75 have a wrong value (130 before, 61 before the fix of IX7). Of 800 with 5% extra rows, none has (28 before
the fix of IX7).

Fewer parts reject their intervals if the flows drop, or if there are three and the flows do not tell. IX7 has the
measurements.

**Open.** With one or two parts between interval starts and low flows, the first part is stored as the whole, as in
0.5.0. Among minutes of 4 vehicles, the rows 10:00 = 2 and 10:30 = 2 are two halves, or a quiet minute and a bad row,
which must not reject it. No rule can tell these apart.

**Tests.** `tests/ingest/test_periods.py` (`test_missing_parts_*`, `test_few_parts_after_*`, `test_first_part_among_*`,
and the expected failure `test_first_part_with_a_low_flow_*`).
