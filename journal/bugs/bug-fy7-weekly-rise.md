# FY7: A real weekly rise stays masked

State: a documented limit in docs/screening.md; journal/envelope.md names the test of its flag, which replaces the expected failure

Found by the independent tester `serving-followup`, a model. It served 102 for 330 in the fourth week, as 0.5.0 does.

**Cause.** The fix of FX4 learns no weekly rise.

**Fix.** More vehicles leave the noise of a count's square root unchanged, while a faulty factor multiplies it. A weekly
rise is learned if its noise is near the usual one. We added Poisson traffic to 3.6 times the flow, for 3 hours in 3
weeks, at 8 detectors. The masked share of the third week fell from 90% to 19% on LUZERN, and from 100% to 89% on PEMS08.
Counts that were multiplied by 3.6 stayed masked exactly as before, at 4 to 20 detectors.

If both earlier weeks have too few samples, they are tested together. At 3 to 5 detectors of those data sets, that cut the
masked share of 150 rises from 89% to 52%, and changed none of 150 faults by over 1 point.

**Failed attempts.** Learning every weekly rise up to 6-fold accepted a weekly fault (408 for 97), as the tester
`forecast-final`, a model, showed. A looser limit on 8 samples masked only 69% instead of 88% of a fault at 4 detectors.

**Open.** A rise stays masked if it has under 16 whole detector-hours in both weeks, if it is much noisier than usual, or if it is
above a detector's ceiling. A fault can then send the same readings.

**Test.** tests/history/test_shift_evidence.py: `test_weekly_fault_stays_masked`, and
`test_moderate_weekly_rise_is_learned`, whose case of 2 detectors is expected to fail.
