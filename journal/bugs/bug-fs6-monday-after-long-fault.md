# FS6: Monday is masked after a long fault ends on a weekend

State: a documented limit in docs/screening.md; journal/envelope.md names the test of its flag, which replaces the expected failure

Found by the independent tester `forecast-check`, a model. All 20 detectors were `implausible` in the morning.

**Cause.** The weekend was the whole reference, but counted as mature, and the fault's last days had lowered the ceiling to a multiple of it.

**Failed attempt.** A reference with only the other day type supported no verdict on a rise, and lowered no ceiling. Monday was then followed. But the tester `last-b`, a model, found that a
wrong scale of 3.7 was followed after an outage and in a feed of workdays, so it was undone.

**Test.** Expected to fail: tests/history/test_shift_evidence.py: `test_first_workday_after_a_long_fault_is_not_masked`.
