# LB4: A masked scale of 3.7 is released on a Sunday night

State: fixed

Found by the independent tester `last-b`, a model. It served 438 for 141 after a week.

**Cause.** The attempt at LR5 kept one more Saturday in the reference. One quiet row of the Sunday was then under the typical level, which clears the verdict.

**Fix.** That attempt was undone. The weakness itself remains, as in 0.5.0: see LR5.

**Test.** tests/history/test_shift_evidence.py: `test_quiet_sunday_night_ends_no_wrong_scale`, which failed without the fix.
