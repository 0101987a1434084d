# LB4: A scale of 3.7 after an outage is accepted after 4 days

State: open, not reached

Found by the independent tester `last-b`, a model. It served 481 for 141. This case stayed masked before the fix of LR5.

**Cause.** Not traced. A factor under 4 is close to the step that ends a shift, so one real drop or a poor reference can end it, and no later step starts another.

**Why the fix of LR5 stays.** Its bug is worse. Of 80 such faults after an outage of 9 days in LUZERN, 26 are flagged for under 90% of two weeks, against 49 without it.

**Test.** Expected to fail: tests/history/test_shift_evidence.py: `test_brief_drop_ends_no_wrong_scale_under_4`. It shows that weakness without an outage.
