# FS6: Monday is masked after a long fault ends on a weekend

State: partly fixed

Found by the independent tester `forecast-check`, a model. All 20 detectors were `implausible` in the morning.

**Cause.** The weekend was the whole reference, but counted as mature, and the fault's last days had lowered the ceiling to a multiple of it.

**Fix.** A reference with only the other day type supports no verdict on a rise, and lowers no ceiling.

**Cost.** On such a day, a wrong scale without multiples is followed, as at a new site.

**Open.** See LR5.

**Test.** tests/history/test_shift_evidence.py: `test_first_workday_after_a_long_fault_is_not_masked`, which failed without the fix.
