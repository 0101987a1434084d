# LR6: A jam ends the masking of a wrong unit of speeds

State: flagged by rule; journal/envelope.md has the rule and the tests that replace the expected failures

Found by the independent tester `longrun`, a model. It served 101 mph for 64, mostly without a flag. 0.5.0 has it too.

**Cause.** A jam lowered the site's median, which counted as the step back, and one row under the typical level cleared the verdict.

**Fix.** The verdict stays. The shift ends if most detectors step down together, if 80% of them have their typical speeds, or by the fix of FS1. Sites at which a switch to km/h
stayed masked for 3 weeks:

| Detectors | METR-LA | AMSTERDAM | PEMS04 |
|---|---|---|---|
| 4 | 12 of 13 (before: 2) | 3 of 8 (0) | 15 of 16 (11) |
| 16 or 48 | 30 of 30 (4) | 16 of 21 (1) | 32 of 32 (31) |

**Cost.** If a third of the detectors stay in the wrong unit, the whole site stayed masked for over an hour in 52 of 300 cases, and in none before. That was measured before the fix of FS1.

**Failed attempt.** Keeping the shift only while some detectors are too fast held at none of AMSTERDAM's small sites.

**Open.** A jam in which nearly all detectors read their typical speeds in the wrong unit, or the fastest ones their free-flow speeds for 30 minutes, sends the readings of its
correction. The tester `last-b`, a model, found the latter at about 1 in 15 sites of METR-LA (LB1). The fix of FS1 stays, because its bug masked correct speeds for days, and
without it and this fix the mask ends more often.

**Test.** tests/history/test_shift_evidence.py: `test_jam_ends_no_wrong_unit_of_speeds`, which failed without the fix, and
`test_wrong_unit_of_speeds_that_is_corrected_in_a_jam_ends`. Expected to fail: `test_jam_at_the_typical_speeds_of_the_right_unit_ends_no_wrong_unit`.
