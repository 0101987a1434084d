# LR4: A long drop is accepted after 21 days, and normal traffic is then masked

State: fixed

Found by the independent tester `longrun`, a model. It served 52 for 248, 12 days after the drop's end. 0.5.0 has it too.

**Cause.** The drop's first, partial day was learned as a brief shift, and became the whole reference. So was its last day, and each day of a feed
without nights.

**Fix.** No day of a unit-sized drop is learned if the drop lasts beyond it, or has lasted for 18 hours. A drop that recurs across UTC midnight is learned
from its second night on.

**Test.** tests/history/test_shift_evidence.py: `test_long_drop_is_not_learned`, of which 3 cases failed without the fix, and
`test_nightly_drop_across_utc_midnight_is_learned`.
