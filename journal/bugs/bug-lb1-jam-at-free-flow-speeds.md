# LB1: A jam can still end a wrong unit of speeds

State: flagged by rule; journal/envelope.md has the rule and the tests that replace the expected failures

Found by the independent tester `last-b`, a model. It served 97 mph for 60, without a flag.

**Cause.** The fix of FS1 takes 30 minutes with the fastest detectors near their free-flow speeds for the unit's correction. LR6 says why it stays.

**Test.** Expected to fail: tests/history/test_shift_evidence.py: `test_jam_at_the_typical_speeds_of_the_right_unit_ends_no_wrong_unit`.
