# FC29: A smaller unit after an outage is served as traffic

State: fixed

Found by the independent tester `membership`, a model. It served 17 for 80, without a flag.

**Cause.** After a gap, only a 20-fold drop was a shift, and only rises were tested for multiples.

**Fix.** Drops are tested too, against the last counts before the gap. Any drop as large as a unit is a shift after a
gap.

**Test.** tests/history/test_shift_evidence.py: `test_smaller_unit_after_an_outage_is_flagged`.
