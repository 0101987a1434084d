# IY6: After a change of period, parts are stored as whole intervals

State: partly fixed

**Found by** the independent tester `ingest-followup`, a model. After 30 whole minutes, 12 minutes of 30 s rows, of
which 3 were missing, stored half of each flow.

**Cause.** The fix of IX7 counted parts only in the longest unbroken run.

**Fix.** Parts are counted across single missing rows. Of 400 random inputs with such a change and 15% of the parts
missing, 75 have a wrong value (130 before, 61 before the fix of IX7). Of 800 with 5% extra rows, none has (28 before
the fix of IX7).

**Open.** Under four adjacent parts among mostly whole intervals look like extra rows. Their first parts are stored as
whole intervals, as in 0.5.0. A lower threshold reopens IX7.

**Tests.** `tests/ingest/test_periods.py` (`test_missing_parts_*`, and the expected failure `test_few_parts_after_*`).
