# FY7: A real weekly rise stays masked

State: fixed

Found by the independent tester `serving-followup`, a model. It served 102 for 330 in the fourth week.

**Cause.** The fix of FX4 excluded all weekly rises.

**Fix.** Those up to 6-fold are learned.

**Test.** tests/history/test_shift_evidence.py: `test_moderate_weekly_rise_is_learned`.
