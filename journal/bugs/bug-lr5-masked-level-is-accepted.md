# LR5: A masked scale is accepted after 2 to 3 weeks

State: flagged by rule; journal/envelope.md has the rule and the tests that replace the expected failures

Found by the independent tester `longrun`, a model. It served 103 for 18, partly without a flag. 0.5.0 has it too.

**Cause.** The days before the fault left the reference, until it had one day type. The other type then looked like the fault's end.

**Failed attempts.** Keeping the 21 days before a shift in the reference flagged 95% to 100% of 40 days at 3.7 times the flow in LUZERN, against 36% to 84%. It caused LB4, and was undone.
Keeping the verdict through a row under the typical level held 47 of 120 faults for 5 weeks, against 1. But 17 of 300 corrected feeds then stayed masked for over a day, against none, so it was not built in.

**Untried.** That second change, with an exit after hours at the typical level.

**Test.** Expected to fail: tests/history/test_shift_evidence.py: `test_masked_level_stays_masked_after_the_reference_days`,
`test_brief_drop_ends_no_wrong_scale_under_4`.
