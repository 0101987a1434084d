# QI5: After a confirmation, zeros have no flag and an interval near 0

State: fixed

Found by the independent tester `loops`, a model, with `loops/confirmation_narrows_closure_interval.py`. The upper bound was 6 where 200 vehicles were usual.

**Cause.** A confirmed level has no reference for a day, and since the fix of VA11 no typical value either.

**Fix.** Such zeros are `undecided`, and the bound uses the earlier level's typical value.

**Cost.** A road that closes in a site's first night is `undecided` in that night.

**Test.** tests/history/test_faults.py: `test_zeros_after_a_confirmation_are_undecided_up_to_the_earlier_level`.
