# LR5: A masked scale is accepted after 2 to 3 weeks

State: partly fixed

Found by the independent tester `longrun`, a model. It served 103 for 18, partly without a flag. 0.5.0 has it too.

**Cause.** The days before the fault left the reference, until it had one day type. The other type then looked like the fault's end.

**Fix.** The 21 days before a shift stay in the reference while it lasts. Of 40 days at 3.7 times the flow in LUZERN, 95% to 100% are flagged, against 36% to
84%. At 5.5 times it is 100%, against 93% to 96%.

**Cost.** During such a shift, screening keeps up to 22 more daily summaries.

**Open.** When such a fault ends, those days leave. If only a weekend has been learned since, the first workdays are partly masked and partly a false shift (FS6).
On LUZERN, up to 1.6% of the 10 days after a fault of 40 days is still masked, against 1.4% before. A factor of 3.7 can still end early, which is the missing 5%.

**Test.** tests/history/test_shift_evidence.py: `test_masked_level_stays_masked_after_the_reference_days`, which failed without the fix.
Expected to fail: `test_first_workday_after_a_long_fault_is_not_masked`.
