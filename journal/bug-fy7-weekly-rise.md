# FY7: A real weekly rise stays masked

State: open, attempt failed

Found by the independent tester `serving-followup`, a model. It served 102 for 330 in the fourth week, as 0.5.0 does.

**Cause.** The fix of FX4 learns no weekly rise.

**Fix.** Learning those up to 6-fold passed the script, but accepted a weekly fault without a confirmation (408 for 97),
as a script of the tester `forecast-final`, a model, showed. It was undone.

**Test.** Expected to fail: tests/history/test_shift_evidence.py: `test_moderate_weekly_rise_is_learned`.
