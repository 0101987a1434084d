# QV4: Counts that return doubled from a gap are sent as traffic

State: fixed

Found by the independent tester `verdicts`, a model, with `verdicts/doubled_counts_after_gap_are_sent.py`. A feed of minutes is down for 20 minutes and returns doubled, while its neighbor's feed is down. [The report](../experiments/finds/verdicts/FINDS.md) has the results.

**Cause.** `is_multiplied` in `history/screening/evidence.py` needs whole counts in the 16 rows before the shift, and a gap has none.

**Fix.** It uses the last 16 rows with counts, across a gap of up to an hour. After a longer one, only a factor as large as a unit starts a shift.

**Test.** tests/history/test_closure_evidence.py: `test_counts_that_return_doubled_from_a_gap_are_multiplied`.
