# SM4: A busy night ends a lasting drop, and the return is masked

State: fixed

Found by the independent tester `store-check`, a model. It served 637 for 2,383, 10 days after a drop to 15%. 0.5.0 has it too.

**Cause.** In LUZERN's carnival night, 15% of the traffic was the typical level. That ended the shift, and the morning had no step to start another.

**Fix.** Without a step back, a unit-sized drop of over a day ends only at readings above 22% of the highest usual flow.

**Cost.** A gradual recovery at night stays flagged until the morning.

**Test.** tests/history/test_shift_evidence.py: `test_lasting_drop_ends_at_a_normal_level_only_in_busy_hours`, whose night case failed without the fix.
